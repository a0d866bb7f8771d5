// The SDK against clusters of real processes.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import WebSocket from "ws";

import {
  Client,
  type NewObject,
  type Options,
  type Patch,
  type Socket,
  UnreachableError,
} from "../src/node.js";
import { MERIDIAN, oneConnectionTo, startCluster } from "./cluster.js";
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
  const extras = { isAvatar: false, properties: new Map() };
  assert.deepEqual(await first.read(id), { ...cup, version: 2, data, ...extras });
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

test("piled-up moves are replaced by the latest, and keep their order", PATIENCE, async (t) => {
  const client = new Client({ servers: (await startCluster(t, 1)).servers });
  t.after(() => client.close());
  await Promise.all([client.connect(), client.create({ id: 2, place, sizeMm: 90 })]);
  const turned = { yaw: 7, pitch: 0, roll: 0 };
  const steps = (length: number) =>
    Array.from({ length }, (_, x) =>
      client.moveLatest(2, { ...place, x }, x === 50 ? turned : undefined),
    );

  const sent = Array.from({ length: 16 }, (_, index) => index + 2);
  assert.deepEqual(await Promise.all(steps(100)), [...sent, ...Array(83).fill(undefined), 18]);
  const cup = await client.read(2);
  assert.deepEqual([cup.place.x, cup.rotation], [99, turned]);
  assert.deepEqual(await Promise.all([steps(20).at(-1), client.delete(2)]), [35, 36]);
  await assert.rejects(client.moveLatest(2, place), { refusal: "UNKNOWN_ID" });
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

test("a token is renewed on the connection that has it", PATIENCE, async (t) => {
  const { servers, authority, mint, shorten } = await startCluster(t, 1, "--tls");
  const player = (id: number, lifeS: number) => {
    const token = mint("player", `player-${id}`, "--avatar", `${id}`);
    const sockets: WebSocket[] = [];
    const openSocket = (url: string) =>
      sockets[sockets.push(new WebSocket(url, { ca: readFileSync(authority) })) - 1] as Socket;
    const avatar = { id, place, sizeMm: 1800 };
    const client = new Client({ servers, openSocket, avatar, token: shorten(token, lifeS) });
    t.after(() => client.close());
    return { client, token, open: () => sockets.filter((it) => it.readyState === it.OPEN) };
  };
  const begin = async (id: number, lifeS: number) => {
    // Bob's token is made second, so Ada's first one has expired by the time that his has.
    const [ada, bob] = [player(id, lifeS), player(id + 1, lifeS)];
    const ended = new Promise<Error>((resolve) => bob.client.on("error", resolve));
    ada.client.on("error", () => {});
    await Promise.all([ada.client.connect(), bob.client.connect()]);
    const [socket] = ada.open();
    ada.client.setToken(ada.token);
    // An answer shows that the renewal before it has been read.
    await ada.client.read(id);
    return { id, ada, socket, ended };
  };
  // A slow machine may not get that far while the first tokens last, and then it shows nothing.
  const began = Date.now();
  const { id, ada, socket, ended } = await begin(1, 5).catch((error) =>
    Date.now() - began >= 4000 ? begin(3, 40) : Promise.reject(error),
  );

  await assert.rejects(Promise.reject(await ended), {
    name: "ClosedError",
    reason: "TOKEN_EXPIRED",
  });
  await sleep(500);
  assert.equal(await ada.client.update(id, { sizeMm: 1700 }), 2);
  assert.ok(ada.open()[0] === socket);
});

test("a teleport needs no new connection", PATIENCE, async (t) => {
  const { servers, viewOf } = await startCluster(t, 3);
  const avatar = { id: 100, place, sizeMm: 1800 };
  const client = new Client({ ...oneConnectionTo(servers[0]!), avatar });
  t.after(() => client.close());
  await client.connect();
  const middle = (index: number) => 128_000 + 256_000 * index;
  const cups = Array.from({ length: 16 }, (_, region) => ({
    id: region + 1,
    place: { x: middle(region % 4), y: middle(region >> 2), z: 0 },
    sizeMm: 200,
  }));
  await Promise.all(cups.map((cup) => client.create(cup)));

  const viewServers = new Set<number>();
  for (const { id, place } of cups) {
    await client.update(avatar.id, { place });
    while (!client.objects.has(id)) await sleep(10, 0, t);
    assert.deepEqual(new Set(client.objects.keys()), new Set([avatar.id, id]));
    viewServers.add(await viewOf(avatar.id));
  }
  assert.ok(viewServers.has(1) || viewServers.has(2), "every view ran where the connection is");
  assert.equal(client.server, servers[0]);
});

const WALKERS = 12;
const PROPS_EACH = 10;
const STEPS = 130;
const TRANSFERS = 6;
/** The first byte of each of these requests. */
const [HELLO, WATCH] = [0x0a, 0x12];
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
    rotation: { yaw: (step * 500) % 65_536, pitch: id % 2 ? step : 0, roll: 0 },
    data: step % 20 === 0 ? new Uint8Array([id, step]) : undefined,
  };
}

/** A witness, who moves its avatar and its props. */
function walker(options: Options, history: History, id: number) {
  const avatar = { id, sizeMm: 1800, ...patchAt(id, 0) };
  const props = Array.from({ length: PROPS_EACH }, (_, index) => id + (index + 1) * WALKERS);
  const client = new Client({ ...options, avatar });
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

/** Lets the sets settle, reads the world back, and gives the history to `meridian check`. */
async function check(
  history: History,
  run: { client: Client; folder: string; timedFromMs: number; steps: number },
) {
  const { client, folder, timedFromMs, steps } = run;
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
  assert.equal(report.changes_checked, WALKERS * (1 + PROPS_EACH) * (1 + steps));
}

test("what the SDK is sent passes the checker, through a failover", PATIENCE, async (t) => {
  const { servers, folder, kill } = await startCluster(t, 3);
  const history = new History();
  const walkers = Array.from({ length: WALKERS }, (_, n) => walker({ servers }, history, n + 1));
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
  await check(history, { client, folder, timedFromMs, steps: STEPS });
  assert.ok(wasLost);
});

test("connections follow their views, and the checker finds no gap", PATIENCE, async (t) => {
  const { servers, folder } = await startCluster(t, 3);
  const history = new History();
  let transfers = 0;
  const walkers = Array.from({ length: WALKERS }, (_, n) => {
    // A connection that is read without a Watch carries on the frames of the one before.
    let isWatched = false;
    class Tapped extends WebSocket {
      override send(request: Uint8Array): void {
        if (request[0] === HELLO || request[0] === WATCH) isWatched = request[0] === WATCH;
        super.send(request);
      }
    }
    const it = walker({ servers, openSocket: (url) => new Tapped(url) as Socket }, history, n + 1);
    it.client.on("connected", () => (transfers += Number(!isWatched)));
    return it;
  });
  t.after(() => walkers.forEach(({ client }) => client.close()));
  await Promise.all(walkers.map((it) => it.arrive()));

  const timedFromMs = performance.now() + 1000;
  const writes = [];
  let steps = 0;
  for (transfers = 0; transfers < TRANSFERS;) {
    steps++;
    writes.push(...walkers.flatMap((it) => it.step(steps)));
    await sleep(50, 0, t);
  }
  await Promise.all(writes);
  await check(history, { client: walkers[0]!.client, folder, timedFromMs, steps });
});

test("an object that was read is created again just as it was", async (t) => {
  const client = new Client({ servers: (await startCluster(t, 1)).servers });
  t.after(() => client.close());
  await client.connect();
  const [place, data] = [{ x: 1, y: 2, z: 3 }, Uint8Array.of(4)];
  await client.create({
    id: 1,
    place,
    sizeMm: 90,
    data,
    properties: { 5: data },
    layer: 6,
    isClaimable: true,
  });
  const original = await client.read(1);
  await client.create({ ...original, id: 2 });
  assert.deepEqual(await client.read(2), { ...original, id: 2 });
});
