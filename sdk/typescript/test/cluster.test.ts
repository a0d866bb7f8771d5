// The SDK against clusters of real processes.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import WebSocket from "ws";

import { Client, type NewObject, type Patch, type Socket, UnreachableError } from "../src/node.js";
import { MERIDIAN, startCluster } from "./cluster.js";
import { History } from "./history.js";

const PATIENCE = { timeout: 120_000 };
const place = { x: 1000, y: 2000, z: 3000 };

test("writes resolve to versions, and failures are typed errors", PATIENCE, async (t) => {
  const { servers, kill } = await startCluster(t, 1);
  const avatar = { id: 1, place, sizeMm: 1800 };
  const first = new Client({ servers, avatar });
  const ended = new Promise((_, reject) => first.on("error", reject));
  await first.connect();

  const id = Number.MAX_SAFE_INTEGER;
  const cup = { id, place, sizeMm: 90, rotation: { yaw: 1, pitch: 2, roll: 3 } };
  const data = new Uint8Array(1024).fill(7);
  assert.deepEqual(await Promise.all([first.create(cup), first.update(id, { data })]), [1, 2]);
  assert.deepEqual(await first.read(id), { ...cup, version: 2, data });
  await assert.rejects(first.create(cup), { name: "RefusedError", refusal: "DUPLICATE_ID" });
  await assert.rejects(first.delete(id, { expectedVersion: 1 }), { refusal: "WRONG_VERSION" });
  await assert.rejects(first.update(id, { sizeMm: 0 }), { refusal: "BAD_SIZE" });
  await assert.rejects(first.read(2), { refusal: "UNKNOWN_ID" });
  await assert.rejects(new Client({ servers, avatar: cup }).connect(), { refusal: "DUPLICATE_ID" });

  const second = new Client({ servers, avatar, patienceMs: 2000 });
  const superseded = assert.rejects(ended, { name: "ClosedError", reason: "SUPERSEDED" });
  await Promise.all([second.connect(), superseded]);
  kill(servers[0]!);
  await assert.rejects(second.delete(id), UnreachableError);
});

test("over TLS, a token is honoured and its faults are typed errors", PATIENCE, async (t) => {
  const { servers, authority, mint } = await startCluster(t, 1, "--tls");
  const openSocket = (url: string) => new WebSocket(url, { ca: readFileSync(authority) }) as Socket;
  const avatar = { id: 1, place, sizeMm: 1800 };
  const bearing = (token?: string) => new Client({ servers, openSocket, avatar, token });
  const ada = ["player", "ada", "--avatar", "1"];

  await assert.rejects(bearing().connect(), { reason: "UNAUTHENTICATED" });
  const expired = mint("--hours", "0", ...ada);
  await assert.rejects(bearing(expired).connect(), {
    name: "ClosedError",
    reason: "TOKEN_EXPIRED",
  });
  const client = bearing(mint(...ada));
  await client.connect();
  await assert.rejects(client.create({ ...avatar, id: 2 }), { refusal: "FORBIDDEN" });
  await client.logOut();
});

const WALKERS = 12;
const PROPS_EACH = 10;
const STEPS = 130;
/**
 * The promises with deadlines, which a busy machine can't be asked to keep. A change that is
 * refused, or never answered, still fails the test: every write is awaited.
 */
const TIMING = ["late", "leaked", "stale", "refused"];

/** Everything circles the middle of the land, which is a corner of four regions. */
function patchAt(id: number, step: number): Patch & Pick<NewObject, "place"> {
  const angle = id + step / 40 + (id % 4 === 0 ? Math.floor(step / 25) * Math.PI : 0);
  const radiusMm = 20_000 + ((id * 7919) % 120_000);
  const [x, y] = [Math.cos(angle), Math.sin(angle)].map((it) =>
    Math.round(512_000 + it * radiusMm),
  );
  return {
    place: { x: x!, y: y!, z: (id % 3) * step * 10 },
    rotation: { yaw: step * 500, pitch: id % 2 ? step : 0, roll: 0 },
    data: step % 20 === 0 ? new Uint8Array([id, step]) : undefined,
  };
}

/** A witness, who moves its avatar and its props. */
function walker(servers: string[], history: History, id: number) {
  const avatar = { id, sizeMm: 1800, ...patchAt(id, 0) };
  const props = Array.from({ length: PROPS_EACH }, (_, index) => id + (index + 1) * WALKERS);
  const client = new Client({ servers, avatar });
  const record = history.writer(id);
  history.witness(client, id);
  return {
    client,
    async arrive() {
      await record({ verb: "login", ...avatar }, () => client.connect().then(() => 1));
      for (const id of props) {
        const prop = { id, sizeMm: id * 40, ...patchAt(id, 0) };
        await record({ verb: "create", ...prop }, () => client.create(prop));
      }
    },
    step: (step: number) =>
      [id, ...props].map((id) => {
        const patch = patchAt(id, step);
        return record({ verb: "update", id, ...patch }, () => client.update(id, patch));
      }),
  };
}

test("what the SDK is sent passes the checker, through a failover", PATIENCE, async (t) => {
  const { servers, folder, kill } = await startCluster(t, 3);
  const history = new History();
  const walkers = Array.from({ length: WALKERS }, (_, n) => walker(servers, history, n + 1));
  t.after(() => walkers.forEach(({ client }) => client.close()));
  await Promise.all(walkers.map((it) => it.arrive()));
  const { client } = walkers[0]!;
  let wasLost = false;
  client.on("lost", () => (wasLost = true));

  const timedFromMs = performance.now() + 1000;
  const writes = [];
  for (let step = 1; step <= STEPS; step++) {
    writes.push(...walkers.flatMap((it) => it.step(step)));
    await sleep(10);
    if (step === 40) {
      history.fault(`kill ${client.server}`);
      kill(client.server!);
    }
    await sleep(90);
  }
  await Promise.all(writes);
  await sleep(1500);
  await history.readBack(client);
  await sleep(600);
  history.save(join(folder, "history"), client.world!, timedFromMs);

  const args = ["check", "--json", join(folder, "history")];
  const check = spawnSync(MERIDIAN, args, { encoding: "utf8" });
  assert.ok(check.stdout, check.stderr);
  const report = JSON.parse(check.stdout);
  const broken = Object.keys(report.violations).filter((key) => report.violations[key] > 0);
  const unexcused = broken.filter((key) => !TIMING.includes(key));
  assert.deepEqual(unexcused, [], check.stdout);
  assert.equal(report.witnesses, WALKERS);
  assert.equal(report.changes_checked, WALKERS * (1 + PROPS_EACH) * (1 + STEPS));
  assert.ok(wasLost);
});
