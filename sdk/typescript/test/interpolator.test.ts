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

/** A walker's moves take up to 30 ms to reach its server, whose frames begin `phaseMs` after one. */
function walk(phaseMs: number) {
  const listeners = new Listeners();
  const client = { on: listeners.add.bind(listeners), objects: new Map([[1, walker(0)]]) };
  let [frameMs, moves, nextMoveMs, lastX, uneven, behindMs] = [0, 0, 100, 0, 0, 0];
  const smooth = new Interpolator(client, { now: () => frameMs });
  frameMs = phaseMs;
  for (let picture = 0; picture < 1860; picture++) {
    const now = (picture * 1000) / 60;
    if (frameMs <= now) {
      const before = moves;
      while (nextMoveMs <= frameMs) nextMoveMs = 100 * (++moves + 1) + (moves ** 3 % 31);
      const state = { ...walker(500 * moves), version: moves + 1 };
      if (moves > before) listeners.tell("update", state, state);
      frameMs += 100;
    }
    const { x } = smooth.poseOf(1, now)!.place;
    if (picture >= 60) {
      if (Math.abs(60 * (x - lastX) - 5000) > 1000) uneven += 1 / 1800;
      behindMs += (now - x / 5) / 1800;
    }
    lastX = x;
  }
  return { uneven, behindMs };
}

test("steady walkers are drawn at a steady speed though their moves miss frames", () => {
  const walks = Array.from({ length: 20 }, (_, phase) => walk(2.5 + 5 * phase));
  assert.deepEqual(
    walks.filter(({ uneven }) => uneven >= 0.01),
    [],
  );
  assert.ok(walks.reduce((sum, { behindMs }) => sum + behindMs, 0) / 20 < 193);
});

test("a walker that sets off again after a pause is not held back", () => {
  const steps = [100, 200, 300, 9000].map((ms, at): [number, WorldObject] => [
    ms,
    walker(500 * at),
  ]);
  assert.equal(shown(walker(0), ...steps).xAt(9130), 1500);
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

test("a plane's wings stay level while its nose passes the vertical", () => {
  const climbing = { ...walker(0), rotation: { yaw: 0, pitch: 15_800, roll: 0 } };
  const onItsBack = { ...climbing, rotation: { yaw: 32_768, pitch: 15_800, roll: 32_768 } };
  const { smooth } = shown(climbing, [100, onItsBack]);
  for (let ms = 100; ms <= 225; ms += 12.5) {
    const angles = Object.values(smooth.poseOf(1, ms)!.rotation).map(
      (it) => (it / 32_768) * Math.PI,
    );
    const [yaw, pitch, roll] = angles as [number, number, number];
    const wingNorth =
      Math.cos(yaw) * Math.cos(roll) - Math.sin(yaw) * Math.sin(pitch) * Math.sin(roll);
    assert.ok(wingNorth > 0.9999 && Math.sin(pitch) > 0.998, `${angles} at ${ms} ms`);
  }
});

test("a turn about three axes begins and ends at the object's own angles", () => {
  const [from, to] = [
    { yaw: 9000, pitch: 3000, roll: 60_000 },
    { yaw: 11_000, pitch: 64_000, roll: 700 },
  ];
  const { smooth } = shown({ ...walker(0), rotation: from }, [100, { ...walker(0), rotation: to }]);
  const anglesAt = (ms: number) => Object.values(smooth.poseOf(1, ms)!.rotation).map(Math.round);
  assert.deepEqual([100, 224.999].map(anglesAt), [from, to].map(Object.values));
});

test("an option that is undefined has its default", () => {
  const listeners = new Listeners();
  const client = { on: listeners.add.bind(listeners), objects: new Map([[1, walker(0)]]) };
  const smooth = new Interpolator(client, { longestGlideMs: undefined, now: undefined });
  listeners.tell("update", walker(1000), walker(0));
  assert.equal(smooth.poseOf(1, performance.now() + 1000)?.place.x, 1000);
});
