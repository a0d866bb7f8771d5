// Stories of a client whose servers and clock are played by the test.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as settled } from "node:timers/promises";

import { ArgumentError, Client, ClosedError, UnreachableError } from "../src/index.js";
import {
  answer,
  close,
  dropping,
  entering,
  floor,
  leaving,
  MOVED,
  overLimit,
  page,
  part,
  ping,
  redirect,
  RENUMBER,
  stage,
  timestamp,
  WINDOW,
} from "./stage.js";

const avatar = { id: 9, place: { x: 0, y: 0, z: 0 }, sizeMm: 1800 };

/** A viewer that has logged in at `a`, and has been sent object 5. */
function viewer(t: TestContext) {
  const staged = stage(t, { avatar });
  staged.end("a").admit();
  staged.end("a").say([...answer(1, 1), ...RENUMBER, ...floor(7)], entering(5));
  return staged;
}

test("three servers are dialled at once, and the first to greet is sent the whole login", (t) => {
  const { end, open } = stage(t, { servers: ["a", "b", "c", "d"], avatar, budgetBytesPerS: 99 });
  assert.deepEqual([open(), end("b").heard()], [["a", "b", "c"], []]);
  end("b").greet(6);
  assert.deepEqual(open(), ["b"]);
  assert.deepEqual(end("b").heard(), ["hello ticket 6", "watch", "budget 99", "submit 1 at 6"]);
});

test("servers on different hosts are dialled first", (t) => {
  const urls = ["ws://a:1", "ws://a:2", "wss://a/3", "ws://a:4", "ws://[::1]", "ws://[::1]:2"];
  const { open } = stage(t, { servers: [...urls, "ws://[::2]"] });
  assert.deepEqual(open(), ["ws://a:1", "ws://[::1]", "ws://[::2]"]);
});

test("two racks are dialled although each rack's servers are listed together", (t) => {
  const { open } = stage(t, { servers: ["a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"] });
  assert.deepEqual(open(), ["a1", "a2", "b2"]);
});

test("a wish for less detail is sent with the login, and can be taken back", (t) => {
  const { client, end } = stage(t, { servers: ["a"], avatar, lessDetail: true });
  end("a").greet(6);
  assert.ok(end("a").heard().includes("budget with less detail"));
  client.setLessDetail(false);
  assert.deepEqual(end("a").heard(), ["budget"]);
});

test("a wish to spend the default budget is sent with the login", (t) => {
  const { end } = stage(t, { servers: ["a"], avatar, spendsBudget: true });
  end("a").greet(6);
  assert.ok(end("a").heard().includes("budget spent"));
});

test("while nobody greets, one more is dialled each second, and a slow one may still win", (t) => {
  const { end, open, wait } = stage(t, { servers: ["a", "b", "c", "d"] });
  wait(1000);
  assert.deepEqual(open(), ["a", "b", "c", "d"]);
  wait(1000);
  assert.deepEqual(open(), ["a", "b", "c", "d", "a"]);
  end("b").greet();
  assert.deepEqual(open(), ["b"]);
});

test("a resent change keeps its ticket and its timestamp, even if no Welcome came", async (t) => {
  const { client, end } = stage(t);
  client.delete(1);
  end("a").greet(6);
  end("a").say(timestamp(7));
  client.delete(2);
  client.read(4);
  await Promise.resolve();
  end("a").hangUp();
  client.delete(3);
  end("b").greet(8);
  const submits = ["submit 1 at 6 resent", "submit 2 at 7 resent", "submit 3 at 8"];
  assert.deepEqual(end("b").heard(), ["hello ticket 6", ...submits, "read 4"]);
});

test("a new view names the set by position, on the same connection", (t) => {
  const { client, end } = viewer(t);
  end("a").say([], entering(3));
  end("a").say(RENUMBER, dropping(1));
  assert.deepEqual([[...client.objects.keys()], end("a").heard()], [[3], []]);
});

test("a ping and a new token are both sent on at once", (t) => {
  const { client, end } = viewer(t);
  end("a").say(ping(300));
  client.setToken("new");
  assert.deepEqual(end("a").heard(), ["pong 300", "renew new"]);
});

test("a move uses the old server until a new one greets", async (t) => {
  const { client, end, open } = viewer(t);
  const writes = [client.delete(1), client.delete(2), client.delete(3)];
  await Promise.resolve();
  end("a").say(redirect(["c", "d"]));
  end("a").say([...redirect(["e"]), ...floor(8), ...answer(3, 5)], entering(4));
  assert.deepEqual(open(), ["a", "c", "d"]);
  end("c").greet();
  end("a").say(floor(9), entering(6));

  const heard = ["hello ticket 42", "watch floor 8 holding 4,5", "submit 2 4 at 1 resent"];
  assert.deepEqual(end("c").heard(), heard);
  assert.deepEqual([open(), [...client.objects.keys()], await writes[1]], [["c"], [5, 4], 5]);
});

test("a transfer reads the old connection to its end, and then the new one", async (t) => {
  const { client, end, open, news } = viewer(t);
  end("a").say(redirect(["c"], 70));
  end("c").greet(8);
  end("a").say(redirect(["c"], 70));
  end("c").welcome();
  end("c").say([], leaving(6));
  client.delete(1);
  client.setToken("new");
  await Promise.resolve();
  assert.deepEqual(end("a").heard(), ["renew new", "submit 2 at 8"]);
  assert.deepEqual(end("c").heard(), ["hello ticket 42 transfer 70"]);

  end("a").say(MOVED, entering(6));
  assert.deepEqual(end("c").heard(), ["renew new", "submit 2 at 8 resent"]);
  assert.deepEqual([open(), [...client.objects.keys()]], [["c"], [5]]);
  assert.deepEqual(news, ["connected a", "connected c"]);
});

for (const transfer of [undefined, 70]) {
  test(`a ${transfer ? "transfer" : "move"} that fails leaves the client where it was`, (t) => {
    const { end, open, wait, news } = viewer(t);
    end("a").say(redirect(["c"], transfer));
    if (transfer) end("c").greet();
    end("c").hangUp();
    wait(1000);
    assert.deepEqual([open(), news], [["a"], ["connected a"]]);
  });
}

test("a transfer is given up after 4 s, or for a newer one", (t) => {
  const { end, open, wait } = viewer(t);
  end("a").say(redirect(["c"], 70));
  end("c").greet();
  end("a").say(redirect(["d"], 71));
  end("d").greet();
  for (let second = 0; second < 4; second++) {
    assert.deepEqual(open(), ["a", "d"]);
    wait(1000);
    end("a").say([]);
  }
  assert.deepEqual(open(), ["a"]);
});

for (const broken of ["a", "c"]) {
  test(`a transfer from a to c that breaks at ${broken} ends in a Watch of what was read`, (t) => {
    const { end, open, news } = viewer(t);
    end("a").say(redirect(["c"], 70));
    end("c").admit();
    end("c").say(floor(9), entering(6));
    end(broken).hangUp();
    end("a").say(MOVED);
    assert.deepEqual([open(), news], [["b"], ["connected a", "lost"]]);
    end("b").greet();
    assert.deepEqual(end("b").heard(), ["hello ticket 42", "watch floor 7 holding 5"]);
  });
}

test("the window holds changes back until answers are read", async (t) => {
  const { client, end } = stage(t);
  end("a").admit();
  for (let id = 1; id <= WINDOW + 2; id++) client.delete(id);
  await Promise.resolve();
  assert.deepEqual(end("a").heard(), ["submit 1 2 3 at 1"]);
  end("a").say(answer(2, 1));
  assert.deepEqual(end("a").heard(), ["submit 4"]);
});

test("a silent server is kept if it speaks before another does", (t) => {
  const { end, open, wait, news } = stage(t);
  end("a").admit();
  wait(1500);
  assert.deepEqual(open(), ["a", "b"]);
  end("a").say([]);
  assert.deepEqual([open(), news], [["a"], ["connected a", "lost", "connected a"]]);
});

test("a silent server is left early only when a spare says that it is gone", (t) => {
  const { end, open, wait, news } = stage(t);
  end("a").greet();
  end("a").welcome(7);
  wait(300);
  end("b").greet();
  assert.deepEqual([end("b").heard(), open()], [["ask after 7"], ["a", "b"]]);
  end("a").say([]);
  wait(590);
  assert.deepEqual([open(), news], [["a"], ["connected a"]]);
  wait(10);
  end("b").greet();
  end("b").greet();
  end("b").welcome(8);
  assert.deepEqual([open(), news], [["b"], ["connected a", "lost", "connected b"]]);
});

test("each connection that never answers its Hello gives the next twice as long", (t) => {
  const { end, open, wait } = stage(t);
  for (const [url, waitedMs] of [
    ["a", 1500],
    ["b", 3000],
    ["a", 6000],
  ] as const) {
    end(url).greet();
    wait(waitedMs - 10);
    assert.deepEqual(open(), [url]);
    wait(10);
    assert.equal(open().length, 2);
  }
});

test("a server that stalls after its Welcome is left as soon as ever", (t) => {
  const { end, open, wait } = stage(t);
  for (const url of ["a", "b", "a", "b"]) {
    end(url).admit();
    wait(1500);
    assert.equal(open().length, 2);
  }
});

test("a message that takes longer than the silence gets through in parts", (t) => {
  const { client, end, wait, news } = viewer(t);
  const message = [0, ...entering(6)];
  message.forEach((byte, at) => {
    wait(1400);
    end("a").say(part(at === message.length - 1), [byte]);
  });
  assert.deepEqual([[...client.objects.keys()], news], [[5, 6], ["connected a"]]);
});

test("a scan's pages are joined, and those of a lost connection are dropped", async (t) => {
  const { client, end } = stage(t);
  end("a").admit();
  const scan = client.scan(0);
  await Promise.resolve();
  end("a").say(page(7, true));
  end("a").say(part(false), [99]);
  end("a").hangUp();
  end("b").admit();
  end("b").say(page(8, true));
  const last = page(9, false);
  end("b").say(part(true), [last.length, ...last]);
  assert.deepEqual((await scan).away, [8, 9]);
});

test("a server that has just failed is left alone for a while", (t) => {
  const { end, open, wait } = stage(t, { servers: ["a"] });
  end("a").admit();
  end("a").hangUp();
  wait(90);
  assert.deepEqual(open(), []);
  wait(110);
  assert.deepEqual(open(), ["a"]);
});

test("a refused login waits its turn, and troubles no server meanwhile", (t) => {
  const { end, open, wait, news } = stage(t);
  end("a").greet();
  end("a").say(close(21, 500));
  wait(490);
  assert.deepEqual(open(), []);
  wait(270);
  assert.deepEqual(open(), ["b"]);
  wait(750);
  assert.deepEqual([open().sort(), news], [["a", "b"], []]);
});

test("numbers that the wire can't carry are refused, and not bent into legal ones", async (t) => {
  const { client } = stage(t);
  for (const [write, refusal] of [
    [client.update(1.5, {}), "BAD_ID"],
    [client.update(1, { place: { x: -1, y: 0, z: 0 } }), "OFF_LAND"],
    [client.update(1, { place: { x: 2 ** 32 + 1, y: 0, z: 0 } }), "OFF_LAND"],
    [client.update(1, { sizeMm: NaN }), "BAD_SIZE"],
    [client.update(1, { threshold: "1000000.000000000001" }), "BAD_THRESHOLD"],
    [client.update(1, { data: new Uint8Array(1025) }), "DATA_TOO_LONG"],
  ] as const) {
    await assert.rejects(write, { name: "RefusedError", refusal });
  }
});

test("a wrong argument is rejected at once and by name, and nothing is sent", async (t) => {
  const { client, end } = stage(t, { avatar });
  end("a").admit();
  const js: any = client;
  const { place } = avatar;
  for (const [call, name] of [
    [js.update(1, { data: "text" }), "data"],
    [js.update(1, { data: Float32Array.of(1.5) }), "data"],
    [js.update(1, { data: new ArrayBuffer(4) }), "data"],
    [js.update(1, { data: null }), "data"],
    [js.update(1, { properties: { 0: "text" } }), "properties[0]"],
    [js.update(1, { properties: { 0: undefined } }), "properties[0]"],
    [js.update(1, { rotation: { yaw: NaN, pitch: 0, roll: 0 } }), "rotation.yaw"],
    [js.update(1, { rotation: { yaw: 1 } }), "rotation.pitch"],
    [js.update(1, { place: { ...place, x: null } }), "place.x"],
    [js.update(1, { offset: { ...place, z: "" } }), "offset.z"],
    [js.update(1, { layer: null }), "layer"],
    [js.update(1, { position: place }), "position"],
    [js.update(1, { layers: [7] }), "layers"],
    [js.update(1, { isClaimable: true }), "isClaimable"],
    [js.update(1, { term: 2 }), "term"],
    [js.update(1, Promise.resolve({})), "the patch"],
    [js.update(1, {}, { expected_version: 2 }), "expected_version"],
    [js.update(1, {}, { expectedVersion: null }), "expectedVersion"],
    [js.update(1, {}, 2), "the condition"],
    [js.update("1", {}), "id"],
    [js.create({ id: 1, place }), "sizeMm"],
    [js.create({ id: 1, sizeMm: 1 }), "place"],
    [js.create({ ...avatar, isAvatar: true }), "isAvatar"],
    [js.create({ ...avatar, control: { holder: 2, isClaimable: false, term: 2 } }), "holder"],
    [js.delete(1, { term: 2 }), "term"],
    [js.delete(1, { withChildren: "no" }), "withChildren"],
    [js.emit(1), "payload"],
    [js.emit(1, Uint8Array.of(1), { radius: 5 }), "radius"],
    [js.moveLatest(1), "place"],
    [js.release(1), "term"],
    [js.revokeLayer(1), "layer"],
    [js.setControl(1, { avatar: 2 }), "avatar"],
    [js.setArea({ minX: 0, minY: 0, maxX: 5 }), "area.maxY"],
    [js.scan("0"), "region"],
  ]) {
    await assert.rejects(call, (it) => it instanceof ArgumentError && it.message.includes(name));
  }
  for (const call of [
    () => js.setBudget(-1),
    () => js.setBudget(NaN),
    () => js.setFrameRate(-1),
    () => js.setFrameRate(NaN),
    () => js.setToken(undefined),
    () => js.on("entre", () => {}),
    () => new Client({ servers: "ws://a" } as any),
    () => new Client({ servers: ["a"], tokn: "" } as any),
    () => new Client({ servers: ["a"], avatar, camera: avatar }),
  ]) {
    assert.throws(call, ArgumentError);
  }
  assert.deepEqual(end("a").heard(), []);
});

test("a scan of a region that is not on the land is refused, even before the land is known", async (t) => {
  const { client, end } = stage(t);
  const early = client.scan(4);
  end("a").admit();
  for (const scan of [early, client.scan(2 ** 32)])
    await assert.rejects(scan, { refusal: "OFF_LAND" });
  assert.deepEqual(end("a").heard(), []);
});

test("a change that is over a cap is told which", async (t) => {
  const { client, end } = stage(t);
  const write = client.update(5, { sizeMm: 9 });
  end("a").admit();
  end("a").say(overLimit(1, "too large"));
  await assert.rejects(write, { refusal: "OVER_LIMIT", message: "object 5: too large" });
});

test("a budget of Infinity is the largest that can be sent", (t) => {
  const { client, end } = viewer(t);
  client.setBudget(Infinity);
  assert.deepEqual(end("a").heard(), [`budget ${2 ** 32 - 1}`]);
});

test("a listener that is added during an event hears only the next", (t) => {
  const { client, end } = viewer(t);
  let heard = 0;
  const listen = () => {
    const stop = client.on("frame", () => {
      stop();
      if (++heard < 100) listen();
    });
  };
  listen();
  end("a").say([], entering(3));
  end("a").say([], entering(4));
  assert.equal(heard, 2);
});

test("a session whose renewal was never read goes on with its new token", async (t) => {
  const { client, end, connected } = stage(t, { token: "old" });
  end("a").admit();
  await connected;
  const heard = new Promise((_, reject) => client.on("error", reject));
  client.setToken("new");
  end("a").say(close(4));
  end("b").greet();
  assert.deepEqual(end("b").heard(), ["hello token new ticket 42"]);
  end("b").say(close(4));
  await assert.rejects(heard, { reason: "TOKEN_EXPIRED" });
});

test("an expired token reaches every caller", async (t) => {
  const { client, end } = stage(t);
  end("a").admit();
  const heard = new Promise((_, reject) => client.on("error", reject));
  const unanswered = client.delete(1);
  end("a").hangUp();
  end("b").greet();
  end("b").say(close(4));
  for (const call of [heard, unanswered, client.read(1)]) {
    await assert.rejects(call, (it) => it instanceof ClosedError && it.reason === "TOKEN_EXPIRED");
  }
});

test("an end that nobody listens for is thrown", (t) => {
  const { end } = stage(t);
  end("a").admit();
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

test("an acknowledgement of a move that was refused goes again before the next step", async (t) => {
  const avatar = { id: 9, place: { x: 0, y: 0, z: 0 }, sizeMm: 1800 };
  const { client, end } = stage(t, { avatar });
  client.on("enter", (object) => Object.assign(object, { unacknowledgedMove: 1 }));
  end("a").admit();
  end("a").say(answer(1, 1), entering(9));
  assert.deepEqual(end("a").heard(), ["submit 2"]);
  end("a").say(overLimit(2, ""));
  await settled();
  void client.moveLatest(9, avatar.place);
  await settled();
  assert.deepEqual(end("a").heard(), ["submit 3 4"]);
});

test("bans that wait for a stopped region hold up no read, and have the Welcome's window", (t) => {
  const { client, end } = stage(t);
  for (let count = 0; count < 1001; count++) void client.ban("eve", new Date(9e12));
  void client.read(4);
  end("a").greet();
  end("a").welcome();
  const heard = end("a").heard();
  assert.deepEqual(
    [heard.filter((it) => it.startsWith("rule")).length, heard.includes("read 4")],
    [1000, true],
  );
});

test("a hung server gives way to others of its host, which a browser may queue behind it", (t) => {
  const { ends, wait } = stage(t, { servers: ["ws://a:1", "ws://a:2", "ws://a:3"] });
  for (const areOpen of [
    "true,true,true",
    "false,true,true",
    "false,false,true",
    "false,false,true",
  ]) {
    assert.equal(`${ends.slice(0, 3).map((it) => it.isOpen)}`, areOpen);
    wait(750);
  }
});

test("a service's move is told only if it is no older than the client's own login", async (t) => {
  for (const [login, expected] of [
    [2, 0],
    [1, 1],
  ] as const) {
    await t.test(`at version ${login}`, async (t) => {
      const { client, end } = stage(t, {
        avatar: { id: 9, place: { x: 0, y: 0, z: 0 }, sizeMm: 1 },
      });
      let told = 0;
      client.on("enter", (object) => Object.assign(object, { unacknowledgedMove: 1 }));
      client.on("moved", () => told++);
      end("a").admit();
      end("a").say([], entering(9));
      end("a").say(answer(1, login));
      await settled();
      assert.deepEqual([told, end("a").heard().length], [expected, expected]);
    });
  }
});
