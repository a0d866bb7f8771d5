import assert from "node:assert/strict";
import { test } from "node:test";

import { Listeners } from "../src/events.js";
import { Interpolator, type WorldObject } from "../src/index.js";

function walker(x: number, yaw = 0): WorldObject {
  const pose = { place: { x, y: 0, z: 0 }, sizeMm: 1800, rotation: { yaw, pitch: 0, roll: 0 } };
  return {
    id: 1,
    version: 1,
    ...pose,
    data: new Uint8Array(),
    isAvatar: true,
    properties: new Map(),
  };
}

/** An interpolator that has been shown these states of one object, at these times. */
function shown(first: WorldObject, ...updates: [number, WorldObject][]) {
  const listeners = new Listeners();
  const client = { on: listeners.add.bind(listeners), objects: new Map([[1, first]]) };
  let now = 0;
  const smooth = new Interpolator(client, { now: () => now });
  for (const [ms, object] of updates) {
    now = ms;
    listeners.tell("update", object, first);
  }
  return { smooth, listeners, xAt: (ms: number) => smooth.poseOf(1, ms)?.place.x };
}

test("an object glides to its newest place, and stops there", () => {
  const { xAt } = shown(walker(0), [100, walker(1000)]);
  assert.deepEqual([100, 150, 225, 900].map(xAt), [0, 400, 1000, 1000]);
});

test("an update in mid-glide causes no jump", () => {
  assert.equal(shown(walker(0), [100, walker(1000)], [200, walker(2000)]).xAt(200), 800);
});

test("an object that is updated seldom glides slowly", () => {
  assert.equal(shown(walker(0), [800, walker(1000)]).xAt(1300), 500);
});

test("a teleport is shown at once", () => {
  assert.equal(shown(walker(0), [100, walker(900_000)]).xAt(100), 900_000);
});

test("an angle turns the short way round", () => {
  const { smooth } = shown(walker(0, 65_436), [100, walker(0, 400)]);
  assert.equal(smooth.poseOf(1, 150)?.rotation.yaw, 100);
});

test("an object that has left is forgotten", () => {
  const { listeners, xAt } = shown(walker(0));
  listeners.tell("leave", walker(0));
  assert.equal(xAt(0), undefined);
});
