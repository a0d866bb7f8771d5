// Stories of a client whose servers and clock are played by the test.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { Client, ClosedError, type Socket, UnreachableError } from "../src/index.js";
import { Reader } from "../src/reader.js";

const field = (number: number, content: number[]) => [
  (number << 3) | 2,
  content.length,
  ...content,
];
const WINDOW = 3;
const WELCOME = field(4, [...field(1, [42]), 3 << 3, WINDOW]);
const redirect = (url: string) => field(5, field(1, [...Buffer.from(url)]));
const close = (code: number, retryAfterMs = 0) => field(6, [1 << 3, code, 3 << 3, retryAfterMs]);
const answer = (sequence: number, zigzag: number) => [
  ...field(2, [sequence]),
  ...field(3, [zigzag]),
];
/** A frame in which this id enters, as a handle of the same number. */
const entering = (id: number) => [1, 0, 0, 0, 1, id, id, 1, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0];

/** The far end of one connection. It notes what matters of all that it is sent. */
class End extends EventTarget implements Socket {
  binaryType = "";
  isOpen = true;
  sequences: number[] = [];
  held: number[] = [];
  floor: number[] = [];

  constructor(readonly url: string) {
    super();
  }

  send(message: Uint8Array): void {
    new Reader(new Uint8Array([message.length, ...message])).fields({
      2: (watch) =>
        watch.fields({
          1: (it) => (this.floor = [...it.bytes()]),
          2: (it) => (this.held = it.varints()),
        }),
      3: (submit) =>
        submit.fields({
          2: (change) => change.fields({ 1: (it) => this.sequences.push(it.varint()) }),
        }),
    });
  }

  close(): void {
    this.isOpen = false;
  }

  say(notice: number[], frame: number[] = []): void {
    const data = new Uint8Array([notice.length, ...notice, ...frame]).buffer;
    this.dispatchEvent(new MessageEvent("message", { data }));
  }

  welcome(): void {
    this.dispatchEvent(new Event("open"));
    this.say(WELCOME);
  }

  hangUp(): void {
    this.dispatchEvent(new Event("close"));
  }
}

function stage(t: TestContext, servers = ["a", "b"]) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const ends: End[] = [];
  const client = new Client({ servers, openSocket: (url) => ends[ends.push(new End(url)) - 1]! });
  return {
    client,
    connected: client.connect(),
    end: (url: string) => ends.filter((end) => end.url === url).at(-1)!,
    open: () => ends.filter((end) => end.isOpen).map((end) => end.url),
    wait(ms: number) {
      for (; ms > 0; ms -= 10) t.mock.timers.tick(10);
    },
  };
}

test("a move uses the old server until the new one welcomes", async (t) => {
  const { client, end, open } = stage(t);
  end("a").welcome();
  const writes = [client.delete(1), client.delete(2), client.delete(3)];
  await Promise.resolve();
  end("a").say(redirect("c"));
  end("a").say([...field(1, [8]), ...answer(2, 10)], entering(5));
  end("c").welcome();
  end("a").say(field(1, [9]), entering(6));

  const { floor, held, sequences } = end("c");
  assert.deepEqual({ floor, held, sequences }, { floor: [8], held: [5], sequences: [1, 3] });
  assert.deepEqual([open(), [...client.objects.keys()], await writes[1]], [["c"], [5], 5]);
});

test("a move that fails leaves the client where it was", (t) => {
  const { end, open, wait } = stage(t);
  end("a").welcome();
  end("a").say(redirect("c"));
  end("c").hangUp();
  wait(1000);
  assert.deepEqual(open(), ["a"]);
});

test("the window holds changes back until answers are read", async (t) => {
  const { client, end } = stage(t);
  end("a").welcome();
  for (let id = 1; id <= WINDOW + 2; id++) client.delete(id);
  await Promise.resolve();
  assert.deepEqual(end("a").sequences, [1, 2, 3]);
  end("a").say(answer(2, 2));
  assert.deepEqual(end("a").sequences, [1, 2, 3, 4]);
});

test("a silent server is kept if it speaks before another does", (t) => {
  const { end, open, wait } = stage(t);
  end("a").welcome();
  wait(1500);
  assert.deepEqual(open(), ["a", "b"]);
  end("a").say([]);
  assert.deepEqual(open(), ["a"]);
});

test("each connection that stalls at once gives the next twice as long", (t) => {
  const { end, open, wait } = stage(t);
  for (const [url, waitedMs] of [
    ["a", 1500],
    ["b", 3000],
    ["a", 6000],
  ] as const) {
    end(url).welcome();
    wait(waitedMs - 10);
    assert.deepEqual(open(), [url]);
    wait(10);
    assert.equal(open().length, 2);
  }
});

test("a slow attempt gets a rival, and may still win", (t) => {
  const { end, open, wait } = stage(t);
  wait(500);
  assert.deepEqual(open(), ["a", "b"]);
  end("a").welcome();
  assert.deepEqual(open(), ["a"]);
});

test("a redirect to the server that just failed is not followed", (t) => {
  const { end, open, wait } = stage(t);
  end("a").welcome();
  end("a").hangUp();
  end("b").say(redirect("a"));
  wait(100);
  assert.deepEqual(open(), ["b"]);
});

test("a busy server is tried again, but not at once", (t) => {
  const { end, open, wait } = stage(t, ["a"]);
  end("a").say(close(21, 127));
  wait(120);
  assert.deepEqual(open(), []);
  wait(200);
  assert.deepEqual(open(), ["a"]);
});

test("a refused login waits its turn, and troubles no other server", (t) => {
  const { end, open, wait } = stage(t, ["a", "b"]);
  end("a").say(close(21, 127));
  wait(120);
  assert.deepEqual(open(), []);
  wait(200);
  assert.deepEqual(open(), ["a"]);
});

test("numbers that the wire can't carry are refused, and not bent into legal ones", async (t) => {
  const { client } = stage(t);
  for (const [write, refusal] of [
    [client.update(1.5, {}), "BAD_ID"],
    [client.update(1, { place: { x: -1, y: 0, z: 0 } }), "OFF_LAND"],
    [client.update(1, { place: { x: 2 ** 32 + 1, y: 0, z: 0 } }), "OFF_LAND"],
    [client.update(1, { sizeMm: NaN }), "BAD_SIZE"],
    [client.update(1, { data: new Uint8Array(1025) }), "DATA_TOO_LONG"],
  ] as const) {
    await assert.rejects(write, { name: "RefusedError", refusal });
  }
});

test("an expired token reaches every caller", async (t) => {
  const { client, end } = stage(t);
  end("a").welcome();
  const heard = new Promise((_, reject) => client.on("error", reject));
  const unanswered = client.delete(1);
  end("a").hangUp();
  end("b").say(close(4));
  for (const call of [heard, unanswered, client.read(1)]) {
    await assert.rejects(call, (it) => it instanceof ClosedError && it.reason === "TOKEN_EXPIRED");
  }
});

test("an end that nobody listens for is thrown", (t) => {
  const { end } = stage(t);
  end("a").welcome();
  const later = t.mock.method(globalThis, "queueMicrotask", () => {});
  end("a").say(close(7));
  later.mock.restore();
  assert.throws(later.mock.calls[0]!.arguments[0]!, { reason: "SUPERSEDED" });
});

test("a cluster that stays unreachable is an error", async (t) => {
  const { connected, open, wait } = stage(t);
  wait(31_000);
  await assert.rejects(connected, UnreachableError);
  assert.deepEqual(open(), []);
});
