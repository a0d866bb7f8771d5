// The regions' journals of edits, against real servers.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import type { JournalEdit } from "../src/node.js";
import { connectTo, startCluster } from "./cluster.js";

const PATIENCE = { timeout: 180_000 };
const [ADA, CUP, SIZE] = [1, 10, 1 << 20];
const HERE = { x: 100_000, y: 100_000, z: 0 };
const purse = (gold: number) => ({ privateProperties: { 0: Uint8Array.of(gold) } });
const refusal = (name: string) => ({ name: "RefusedError", refusal: name });

async function openGame(t: TestContext, size: number) {
  const cluster = await startCluster(t, size);
  const connect = (options = {}) => connectTo(t, cluster, options);
  const token = JSON.stringify({ sub: "ada", role: "player", avatar: ADA });
  const ada = await connect({ token, avatar: { id: ADA, place: HERE, sizeMm: 1800 } });
  return { cluster, connect, ada, service: await connect() };
}

test("a journal names who did what, with the states before and after", PATIENCE, async (t) => {
  const { ada, service } = await openGame(t, 1);
  await service.keepJournal(SIZE);
  await ada.update(ADA, { data: Uint8Array.of(7) });
  await service.update(ADA, purse(20));
  await service.transact("sale", [{ id: ADA, patch: purse(15) }]);
  const entries = (await service.readJournal(0)) as JournalEdit[];
  const gold = (it: JournalEdit["after"]) => it?.privateProperties?.get(0)?.[0];
  assert.deepEqual(
    entries.map((it) => [
      it.kind,
      it.id,
      it.version,
      it.revision,
      it.by,
      it.account,
      it.deal,
      gold(it.before),
      gold(it.after),
    ]),
    [
      ["updated", ADA, 2, 0, "player", "ada", undefined, undefined, undefined],
      ["updated", ADA, 2, 1, "service", undefined, undefined, undefined, 20],
      ["updated", ADA, 2, 2, "deal", undefined, "sale", 20, 15],
    ],
  );
  const { cursor } = entries[2]!;
  assert.deepEqual(await service.readJournal(0, cursor), []);
  await service.keepJournal(0);
  await service.keepJournal(SIZE);
  assert.deepEqual(
    (await service.readJournal(0, cursor)).map((it) => it.kind),
    ["gap"],
  );
});

test("readers that keep dying get each edit once, through a killed server", PATIENCE, async (t) => {
  const { cluster, connect, service } = await openGame(t, 3);
  await service.create({ id: CUP, place: HERE, sizeMm: 100 });
  await service.keepJournal(SIZE);
  const writing = (async () => {
    for (let gold = 1; gold <= 100; gold++) await service.update(CUP, purse(gold));
  })();
  const taken: number[] = [];
  let cursor: string | undefined;
  while (taken.length < 100) {
    const reader = await connect();
    for await (const entry of reader.journal(0, cursor)) {
      taken.push((entry as JournalEdit).revision);
      cursor = entry.cursor;
      if (taken.length === 25) await cluster.kill(reader.server!);
      if (taken.length % 10 === 0) break;
    }
    reader.close();
  }
  await writing;
  assert.deepEqual(
    taken,
    Array.from({ length: 100 }, (_, at) => at + 1),
  );
});

test("a bad request to a journal is refused by name", PATIENCE, async (t) => {
  const { ada, service } = await openGame(t, 1);
  await assert.rejects(service.journal(0).next(), refusal("NO_JOURNAL"));
  await service.keepJournal(SIZE);
  const cases: [() => Promise<unknown>, object][] = [
    [() => ada.keepJournal(0), refusal("FORBIDDEN")],
    [() => ada.readJournal(0), refusal("FORBIDDEN")],
    ...[16, -1, NaN, 5000.5, 2 ** 40].map((it): [() => Promise<unknown>, object] => [
      () => service.keepJournal(it),
      refusal("BAD_JOURNAL_SIZE"),
    ]),
    ...[-1, 0.5, 1e6, 2 ** 32].map((it): [() => Promise<unknown>, object] => [
      () => service.readJournal(it),
      refusal("OFF_LAND"),
    ]),
    [() => service.readJournal(0, "yesterday"), refusal("BAD_CURSOR")],
    [() => service.readJournal(0, "1-2-3"), refusal("BAD_CURSOR")],
    [() => service.readJournal(0, "x".repeat(5e6)), refusal("BAD_CURSOR")],
    [() => service.readJournal(0, 7 as never), { name: "ArgumentError" }],
    [() => service.keepJournal(undefined as never), { name: "ArgumentError" }],
  ];
  for (const [request, expected] of cases) await assert.rejects(request, expected, `${request}`);
  assert.deepEqual(await service.readJournal(0), []);
});
