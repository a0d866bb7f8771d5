// Devices that sleep, links that crawl, pages that remount, and engines that lack things.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { StoppedError, UnreachableError } from "../src/index.js";
import { answer, stage, timestamp } from "./stage.js";

const avatar = { id: 9, place: { x: 0, y: 0, z: 0 }, sizeMm: 1800 };
const subscription = { id: 9, area: { minX: 0, minY: 0, maxX: 5, maxY: 5 } };
const THIRTEEN_MINUTES_MS = 13 * 60_000;

for (const [who, options] of Object.entries({ player: { avatar }, subscriber: { subscription } })) {
  test(`a ${who} that logs out before it has connected never logs in`, async (t) => {
    const { client, connected, open } = stage(t, options);
    const loggedOut = client.logOut();
    assert.deepEqual(open(), []);
    await Promise.all([loggedOut, assert.rejects(connected, StoppedError)]);
  });
}

test("a login that has been sent is followed by its logout", async (t) => {
  const { client, end } = stage(t, { avatar });
  end("a").admit();
  void client.logOut();
  await Promise.resolve();
  assert.deepEqual(end("a").heard(), ["submit 2"]);
});

for (const stopsSteadyClock of [false, true]) {
  const kind = stopsSteadyClock ? "a sleep that only the wall clock shows" : "a sleep";

  test(`a change that is made after ${kind} waits for a fresh timestamp`, async (t) => {
    const { client, end, sleep } = stage(t);
    const old = end("a");
    old.admit();
    const before = client.delete(1);
    await Promise.resolve();
    sleep(THIRTEEN_MINUTES_MS, stopsSteadyClock);
    void client.delete(2);
    await Promise.resolve();
    // This has lain in the socket since the sleep began.
    old.say([...timestamp(2), ...answer(1, 5)]);
    end("b").greet(8);
    assert.deepEqual(end("b").heard(), ["hello ticket 42", "submit 2 at 8"]);
    assert.equal(await before, 5);
  });

  test(`a Greeting from before ${kind} is not taken`, (t) => {
    const { client, end, sleep, wait } = stage(t, { servers: ["a"] });
    sleep(THIRTEEN_MINUTES_MS, stopsSteadyClock);
    end("a").greet(1);
    void client.delete(1);
    wait(500);
    end("a").greet(8);
    assert.deepEqual(end("a").heard(), ["hello ticket 8", "submit 1 at 8"]);
  });
}

test("a sleep uses up no patience", (t) => {
  const { client, end, sleep, wait, open } = stage(t);
  client.on("error", () => {});
  end("a").admit();
  wait(2000);
  sleep(35_000, false);
  wait(10_000);
  assert.notDeepEqual(open(), []);
});

test("a link on which a Greeting takes ten seconds is waited for in the end", async (t) => {
  const { connected, ends, open, wait } = stage(t, { servers: ["a"] });
  const agesMs: number[] = [];
  while (!agesMs.includes(10_000)) {
    wait(100);
    assert.ok(open().length > 0 && open().length <= 5);
    ends.forEach((end, at) => (agesMs[at] = (agesMs[at] ?? 0) + (end.isOpen ? 100 : 0)));
  }
  ends[agesMs.indexOf(10_000)]!.admit();
  await connected;
});

test("a first connection fails as soon as no server's certificate is trusted", async (t) => {
  const { connected, end, open, wait } = stage(t);
  const failure = assert.rejects(connected, (it) => it instanceof UnreachableError);
  end("a").fail("UNABLE_TO_VERIFY_LEAF_SIGNATURE");
  assert.deepEqual(open(), ["b"]);
  end("b").fail("CERT_HAS_EXPIRED");
  wait(1000);
  assert.deepEqual(open(), []);
  await failure;
});

test("but a session that has been served waits, since a hotel's portal may be in the way", (t) => {
  const { end, open, wait } = stage(t, { servers: ["a"] });
  end("a").admit();
  end("a").hangUp();
  wait(200);
  end("a").fail("DEPTH_ZERO_SELF_SIGNED_CERT");
  wait(500);
  assert.deepEqual(open(), ["a"]);
});

test("text is read and written where there is no TextDecoder or TextEncoder", () => {
  const source = (name: string) => JSON.stringify(new URL(`../src/${name}.js`, import.meta.url));
  const program = `
    delete globalThis.TextDecoder;
    delete globalThis.TextEncoder;
    await import(${source("index")});
    const { Reader } = await import(${source("reader")});
    const { renew } = await import(${source("requests")});
    const bytes = Uint8Array.from(renew("50% é€🙂").slice(3));
    const garbage = new Reader(Uint8Array.of(2, 0xff, 0x41)).string();
    console.log(Buffer.from(bytes.slice(1)).toString(), new Reader(bytes).string(), garbage);`;
  const printed = execFileSync(process.execPath, ["--input-type=module", "-e", program]);
  assert.equal(printed.toString(), "50% é€🙂 50% é€🙂 \ufffdA\n");
});
