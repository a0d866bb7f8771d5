import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { Listeners } from "../src/events.js";
import { Interpolator, type WorldObject } from "../src/index.js";
import { readNotice } from "../src/notices.js";
import { Reader } from "../src/reader.js";
import * as requests from "../src/requests.js";
import { worldPose } from "../src/transform.js";
import type { Change } from "../src/world.js";
import { startCluster } from "./cluster.js";
import { readText, SDK } from "./files.js";

function pose(text: string) {
  const [x = 0, y = 0, z = 0, yaw = 0, pitch = 0, roll = 0] = text.trim().split(" ").map(Number);
  return { place: { x, y, z }, sizeMm: 1, rotation: { yaw, pitch, roll } };
}

function object(id: number, text: string, parent?: number): WorldObject {
  const rest = { data: new Uint8Array(), isAvatar: false, properties: new Map() };
  return { id, version: 2, ...pose(text), ...rest, parent: parent || undefined };
}

test("places are composed as the vectors say", () => {
  const lines = readText("crates/protocol/vectors/transforms.txt").split("\n");
  for (const line of lines.filter((it) => it && !it.startsWith("#"))) {
    const [chain, world] = line.split("=");
    const objects = chain!.split(",").map((text, at) => object(at + 1, text, at));
    const land = { columns: 8, rows: 8, regionSideMm: 256_000 };
    const composed = worldPose(objects.length, (id) => objects[id - 1], land);
    assert.deepEqual(composed, pose(world!), line);
  }
});

test("attachments are encoded as the vectors say", () => {
  const lines = readText("crates/protocol/vectors/messages.txt").split("\n");
  const vector = (name: string) =>
    Array.from(Buffer.from(lines.find((it) => it.startsWith(`${name} `))!.split(" ")[1]!, "hex"));
  const lamp = object(9, "2000 -500 0 1 2 3", 8);
  const { place: offset, rotation, data } = lamp;
  const changes: Change[] = [
    { verb: "create", id: 9, parent: 8, offset, sizeMm: 1, rotation, data },
    { verb: "update", id: 9, parent: 8 },
    { verb: "update", id: 9, offset: { x: -1, y: 0, z: 1 } },
    { verb: "update", id: 9, parent: null },
    { verb: "deleteWithChildren", id: 9 },
  ];
  const encoded = changes.map((change, index) => requests.change(index + 1, change));
  const submit = requests.submit(0, { changes: encoded, timestamp: undefined, isResent: false });
  assert.deepEqual(submit, vector("attachments"));
  const held = [
    { id: 8, version: 1 },
    { id: 9, version: 1, parent: 8 },
  ];
  assert.deepEqual(requests.watch({ floor: Uint8Array.of(4), held }), vector("watch_with_parents"));
  const { readings } = readNotice(new Reader(Uint8Array.from(vector("attached_reading"))));
  const { parent, place } = readings[0]!.outcome as WorldObject;
  assert.deepEqual({ parent, place }, { parent: 8, place: offset });
});

/** Plays frames, each at its time, and gives the x and y at which an object is then drawn. */
function drawn(first: WorldObject[], ...frames: [number, WorldObject[]][]) {
  const [listeners, objects] = [new Listeners(), new Map(first.map((it) => [it.id, it]))];
  let now = 0;
  const client = { on: listeners.add.bind(listeners), objects };
  const smooth = new Interpolator(client, { now: () => now });
  for (const [ms, updates] of frames) {
    now = ms;
    for (const update of updates) listeners.tell("update", update, objects.get(update.id)!);
    listeners.tell("frame", 1);
  }
  return (id: number, ms: number) => {
    const { x, y } = smooth.poseOf(id, ms)!.place;
    return [Math.round(x), Math.round(y)];
  };
}

test("a child is drawn on its parent throughout a turn", () => {
  const [cart, lamp] = [object(1, "5000 5000"), object(2, "2000", 1)];
  const at = drawn([cart, lamp], [100, [object(1, "7500 5000 0 16384")]]);
  assert.deepEqual(at(1, 162.5), [6250, 5000]);
  assert.deepEqual(at(2, 162.5), [6250 + 1414, 5000 + 1414]);
  assert.deepEqual(at(2, 300), [7500, 7000]);
});

test("an object that is picked up or put down doesn't glide between an offset and a place", () => {
  const [cart, cup] = [object(1, "5000 5000"), object(2, "6000 5000")];
  const [held, dropped] = [object(2, "1000", 1), object(2, "6000 5000")];
  assert.deepEqual(drawn([cart, cup], [100, [held]])(2, 120), [6000, 5000]);
  assert.deepEqual(drawn([cart, held], [100, [dropped]])(2, 120), [6000, 5000]);
});

test("the guide's ride runs", { timeout: 120_000 }, async (t) => {
  const example = "examples/ride.mjs";
  assert.ok(
    readText("docs/building/attachments.md").includes(readText(`sdk/typescript/${example}`)),
  );
  const { servers } = await startCluster(t, 3);
  assert.equal(
    execFileSync("node", [example, servers[0]!], { cwd: SDK, encoding: "utf8", timeout: 60_000 }),
    "The lamp is at { x: 700000, y: 12000, z: 900 }\nI stand at { x: 700000, y: 9000, z: 500 }\n",
  );
});
