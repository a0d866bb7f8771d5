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
