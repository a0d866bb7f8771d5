// Reports of the frames that a game has taken, and moves that wait for credit.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as flushed } from "node:timers/promises";

import { answer, credit, entering, READING_0, REPORT, stage } from "./stage.js";

const to = (x: number) => ({ place: { x, y: 0, z: 0 } });

test("a report rides on a move, and goes alone only when asked for and the game has returned", async (t) => {
  const { client, end } = stage(t);
  end("a").admitWithFlow();
  end("a").say([], entering(1));
  void client.update(7, to(1));
  await flushed();
  assert.deepEqual(end("a").heard(), ["submit 1 at 1 taken 1"]);
  client.on("frame", () => assert.deepEqual(end("a").heard(), []));
  end("a").say(REPORT, entering(2));
  assert.deepEqual(end("a").heard(), ["submit taken 2"]);
});

test("without credit only the newest move is kept, and each is still answered", async (t) => {
  const { client, end } = stage(t);
  end("a").admitWithFlow();
  const versions = [client.update(7, to(1))];
  await flushed();
  end("a").say(credit(1));
  end("a").heard();
  // The fifth is a teleport, and the sixth has another size.
  const patches = [to(2), to(3), to(4), to(500), { ...to(501), sizeMm: 9 }, to(502)];
  versions.push(...patches.map((patch) => client.update(7, patch)));
  await flushed();
  assert.deepEqual(end("a").heard(), []);
  end("a").say(credit(2));
  assert.deepEqual(end("a").heard(), ["submit 4 5 6 7 for 2,3"]);
  for (let sequence = 1; sequence <= 7; sequence++) end("a").say(answer(sequence, 10 + sequence));
  assert.deepEqual(await Promise.all(versions), [11, 12, 13, 14, 15, 16, 17]);
});

test("a merged move is sent again just as it was", async (t) => {
  const { client, end, wait } = stage(t);
  end("a").admitWithFlow();
  end("a").say(credit(1));
  for (const x of [1, 2]) void client.update(7, to(x));
  await flushed();
  end("a").hangUp();
  wait(500);
  end("b").greet(2);
  assert.deepEqual(end("b").heard().slice(1), ["submit 2 at 1 resent for 1"]);
});

test("only a megabyte is sent beyond what the server is known to have read", async (t) => {
  const { client, end } = stage(t);
  end("a").admitWithFlow();
  const patch = { data: new Uint8Array(1024), properties: { 0: new Uint8Array(4096) } };
  for (let id = 1; id <= 290; id++) void client.update(id, patch);
  await flushed();
  const lastOf = (heard: string[]) => Number(heard.at(-1)!.split(" ").at(-1));
  const lastSent = () => lastOf(end("a").heard());
  const heard = end("a").heard();
  assert.doesNotMatch(heard.pop()!, /submit/, "a read is to show what has been read");
  assert.equal(lastOf(heard), 205);
  // The earlier ones may be waiting for another region.
  end("a").say(answer(50, 1));
  assert.equal(lastSent(), 255);
  end("a").say(READING_0);
  assert.equal(lastSent(), 290);
});
