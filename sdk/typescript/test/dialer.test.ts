import assert from "node:assert/strict";
import { test } from "node:test";

import { stage } from "./stage.js";

test("a load balancer's hung server gives way twice, and then a slow link has its time", (t) => {
  const { ends, wait } = stage(t, { servers: ["ws://a:1"] });
  // A browser opens only the oldest of the sockets that wait for one address.
  const turns = [900, 250, 1700, 350, 2500].map((ms) => {
    wait(ms);
    return ends.findIndex((it) => it.isOpen);
  });
  assert.deepEqual(turns, [0, 1, 1, 2, 2]);
});

test("a broken connection is replaced by one, and by a race only if that is not greeted", (t) => {
  const { ends, wait } = stage(t, { servers: ["a", "b", "c", "d", "e", "f"] });
  const open = () => ends.filter((it) => it.isOpen).length;
  ends[0]!.admit();
  ends[0]!.hangUp();
  wait(650);
  assert.equal(open(), 1);
  wait(50);
  assert.equal(open(), 3);
});
