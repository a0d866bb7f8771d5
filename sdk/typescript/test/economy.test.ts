// Private properties, conditions on values, deals and players who are logged out, against real servers.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { connectTo, startCluster } from "./cluster.js";
import { readText } from "./files.js";

const PATIENCE = { timeout: 180_000 };
const [ADA, BOB, SWORD, GOLD] = [1, 2, 10, 63];
const HERE = { x: 255_000, y: 100_000, z: 0 };
const purse = (gold: number) => ({ privateProperties: { [GOLD]: Uint8Array.of(gold) } });
const refusal = (name: string) => ({ name: "RefusedError", refusal: name });

async function openGame(t: TestContext, size: number) {
  const cluster = await startCluster(t, size);
  const connect = (options = {}) => connectTo(t, cluster, options);
  const logIn = (sub: string, id: number) => {
    const token = JSON.stringify({ sub, role: "player", avatar: id });
    return connect({ token, avatar: { id, place: HERE, sizeMm: 1800 } });
  };
  const until = async (holds: () => unknown) => {
    while (!holds()) await sleep(10, 0, t);
  };
  const service = await connect();
  const goldOf = async (id: number) =>
    (await service.readAvatar(id)).privateProperties.get(GOLD)?.[0];
  return { cluster, service, connect, logIn, until, goldOf };
}

test("100 purchases succeed while their player walks over a border", PATIENCE, async (t) => {
  const { service, logIn, until, goldOf } = await openGame(t, 3);
  await service.update(ADA, { isForAvatar: true, ...purse(200) });
  const [ada, bob] = [await logIn("ada", ADA), await logIn("bob", BOB)];
  const heard: number[] = [];
  ada.on("privateProperties", (now) => heard.push(now.get(GOLD)![0]!));
  bob.on("privateProperties", () => assert.fail("Bob has none"));
  let steps = 0;
  const step = () =>
    ada.moveLatest(ADA, { ...HERE, x: HERE.x + (++steps % 20) * 100 }).catch(() => {});
  const walk = setInterval(step, 33);
  t.after(() => clearInterval(walk));

  for (let gold = 200; gold > 100; gold--) {
    assert.equal(await goldOf(ADA), gold);
    await service.update(ADA, purse(gold - 1), { expected: purse(gold) });
  }
  await until(() => ada.privateProperties.get(GOLD)?.[0] === 100);
  assert.deepEqual(
    heard,
    [...new Set(heard)].sort((a, b) => b - a),
  );
  assert.equal(bob.objects.get(ADA)!.privateProperties, undefined);
  assert.equal((await bob.read(ADA)).privateProperties, undefined);
});

test("a player's private properties outlast its server", PATIENCE, async (t) => {
  const { cluster, service, logIn, until } = await openGame(t, 3);
  const ada = await logIn("ada", ADA);
  await service.update(ADA, purse(1));
  await until(() => ada.privateProperties.has(GOLD));
  cluster.kill(ada.server!);
  await service.update(ADA, purse(2), { expected: purse(1) });
  await until(() => ada.privateProperties.get(GOLD)?.[0] === 2);
  await service.update(ADA, { privateProperties: { [GOLD]: null } });
  await until(() => ada.privateProperties.size === 0);
});

test("an avatar that is logged out is read with all that is saved for it", PATIENCE, async (t) => {
  const { service, logIn, goldOf } = await openGame(t, 1);
  assert.equal(await goldOf(ADA), undefined);
  const ada = await logIn("ada", ADA);
  const reserved = { data: true, size: false, outfit: true, properties: [3] };
  const kept = { properties: { 3: Uint8Array.of(9) }, outfit: { 0: { sizeMm: 300 } } };
  await service.update(ADA, { ...kept, ...purse(5), data: Uint8Array.of(1), reserved });
  assert.ok((await service.readAvatar(ADA)).version > 0);
  await ada.logOut();

  const found = await service.readAvatar(ADA);
  assert.deepEqual(
    [found.id, found.version, found.data, found.reserved, found.outfit?.get(0)?.sizeMm],
    [ADA, 0, Uint8Array.of(1), reserved, 300],
  );
  assert.deepEqual(found.properties, new Map([[3, Uint8Array.of(9)]]));
  assert.equal(await goldOf(ADA), 5);
  await assert.rejects(service.read(ADA), refusal("UNKNOWN_ID"));
});

test("a condition that is wrong or misspelt is refused by name", PATIENCE, async (t) => {
  const { service, connect, logIn } = await openGame(t, 1);
  await service.create({ id: SWORD, place: HERE, sizeMm: 900, owner: "ada", ...purse(7) });
  const ada = await logIn("ada", ADA);
  const away = await connect({
    token: JSON.stringify({ sub: "bob", role: "player", avatar: BOB }),
  });
  const sell = (expected: object) => service.update(SWORD, { owner: "bob" }, { expected });
  for (const [request, expected] of [
    [() => sell({ owner: "eve" }), refusal("WRONG_VALUE")],
    [() => sell({ owner: undefined }), refusal("WRONG_VALUE")],
    [() => sell({ privateProperties: { [GOLD]: undefined } }), refusal("WRONG_VALUE")],
    [() => sell({ properties: { 64: null } }), refusal("BAD_PROPERTY")],
    [() => sell({ [GOLD]: Uint8Array.of(7) }), /expected has no field 63/],
    [() => sell({ properties: { 1: 7 } }), /expected.properties\[1\] must be a Uint8Array/],
    [() => service.delete(SWORD, { expected: purse(8) }), refusal("WRONG_VALUE")],
    [() => service.update(SWORD, purse(1), { expectedVersion: 1 }), refusal("BAD_CONDITION")],
    [() => service.readAvatar(SWORD), refusal("WRONG_KIND")],
    [() => service.readAvatar(0), refusal("BAD_ID")],
    [() => away.readAvatar(BOB), refusal("FORBIDDEN")],
    [() => ada.update(ADA, purse(99)), refusal("FORBIDDEN")],
    [() => ada.update(SWORD, {}, { expected: purse(7) }), refusal("FORBIDDEN")],
  ] as const) {
    await assert.rejects(request, expected, `${request}`);
  }
  const { version, owner, privateProperties } = await ada.read(SWORD);
  assert.deepEqual([version, owner, privateProperties?.get(GOLD)?.[0]], [1, "ada", 7]);
  await service.delete(SWORD, { expected: { owner: "ada", ...purse(7) } });
});

const payment = (id: number, before: number, after: number) => ({
  id,
  expected: purse(before),
  patch: { isForAvatar: true, ...purse(after) },
});

test("deals that are under way when their server dies are each made once", PATIENCE, async (t) => {
  const { cluster, service, goldOf } = await openGame(t, 3);
  const buyers = Array.from({ length: 100 }, (_, nth) => 2 * nth + 1);
  const everyone = buyers.flatMap((it) => [it, it + 1]);
  await Promise.all(everyone.map((id) => service.update(id, { isForAvatar: true, ...purse(10) })));

  const deals = [];
  for (const buyer of buyers) {
    const deal = service.transact(`sale ${buyer}`, [
      payment(buyer, 10, 7),
      payment(buyer + 1, 10, 13),
    ]);
    // A deal is given up if the failover takes a busy machine too long.
    deals.push(
      deal.then(
        () => [7, 13],
        (error) => (assert.equal(error.refusal, "UNAVAILABLE"), [10, 10]),
      ),
    );
    await sleep(1, 0, t);
    if (buyer === 101) cluster.kill(service.server!);
  }
  const told = (await Promise.all(deals)).flat();
  assert.ok(told.includes(7));
  assert.deepEqual(await Promise.all(everyone.map(goldOf)), told);
});

test("a deal that is wrong is refused by name, and changes nothing", PATIENCE, async (t) => {
  const { service, logIn, goldOf } = await openGame(t, 1);
  const ada = await logIn("ada", ADA);
  await service.update(ADA, purse(10));
  await service.transact("made", [{ id: BOB, patch: { isForAvatar: true, ...purse(1) } }]);
  const pay = payment(ADA, 10, 7);
  let count = 0;
  const beside = (part: object) => () => service.transact(`${++count}`, [pay, part as typeof pay]);
  for (const [request, expected] of [
    [
      beside(payment(BOB, 2, 5)),
      { ...refusal("WRONG_VALUE"), part: BOB, message: /^deal 1, object 2: / },
    ],
    [beside({ id: SWORD }), { ...refusal("UNKNOWN_ID"), part: SWORD }],
    [beside(pay), { ...refusal("BAD_DEAL"), part: ADA }],
    [
      beside({ id: BOB, patch: { isForAvatar: true, properties: { 1: Uint8Array.of(1) } } }),
      refusal("BAD_DEAL"),
    ],
    [
      beside({ id: SWORD, patch: { data: new Uint8Array(1025) } }),
      { ...refusal("DATA_TOO_LONG"), part: SWORD },
    ],
    [beside({ id: SWORD, patch: { parent: ADA } }), refusal("BAD_DEAL")],
    [beside({ id: SWORD, patch: { place: HERE } }), /parts\[1\].patch has no field place/],
    [beside({ id: SWORD, expect: {} }), /parts\[1\] has no field expect/],
    [() => service.transact("", [pay]), refusal("BAD_DEAL")],
    [() => service.transact(7 as never, [pay]), /the deal's id must be a string/],
    [() => service.transact("empty", []), refusal("BAD_DEAL")],
    [() => service.transact("made", [pay]), refusal("DUPLICATE_DEAL")],
    [() => ada.transact("theft", [pay]), refusal("FORBIDDEN")],
  ] as const) {
    await assert.rejects(request, expected, `${request}`);
  }
  assert.deepEqual([await goldOf(ADA), await goldOf(BOB)], [10, 1]);
  await service.transact("theft", [pay]);
});

test("a condition means what it does in every other SDK", PATIENCE, async (t) => {
  const { service } = await openGame(t, 1);
  for (const [at, line] of readText("sdk/conditions.txt").match(/^\w.*/gm)!.entries()) {
    const [kind, has, expects, outcome] = line
      .split(" ")
      .map((it) => (it === "-" ? undefined : it));
    const [id, had] = [at + 1, has ? { 0: Buffer.from(has) } : undefined];
    const values = had && { owner: has, properties: had, privateProperties: had };
    await service.create({ id, place: HERE, sizeMm: 1, ...values });
    const value = { 0: expects ? Buffer.from(expects) : undefined };
    const expected = {
      owner: { owner: expects },
      property: { properties: value },
      private: { privateProperties: value },
    }[kind!];
    const outcomeOf = (it: Promise<unknown>) => it.then(() => "OK").catch((it) => it.refusal ?? it);
    assert.equal(await outcomeOf(service.update(id, {}, { expected })), outcome, line);
    assert.equal(await outcomeOf(service.transact(line, [{ id, expected }])), outcome, line);
  }
});
