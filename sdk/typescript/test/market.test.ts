// The economy of the guides' examples, against a hostile seller, racing workers and dying ones.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import type { Client } from "../src/node.js";
import { connectTo, startCluster } from "./cluster.js";
import { SDK } from "./files.js";

const example = (name: string) => import(`${SDK}/examples/${name}.mjs`);
const { offer, termsOf, trade, withdraw } = await example("economy/market");
const { once, pay } = await example("economy/orders");
const { goldIn } = await example("economy/purse");
const { reserve } = await example("rules/reserve");

const place = { x: 10_000, y: 10_000, z: 0 };
const refusal = (name: string) => ({ refusal: name });

/** Stands for a worker that dies once it has made so many requests, and never hears the last one's answer. */
function dying(service: Client, requests: number): Client {
  const ask =
    (name: "read") =>
    async (id: number, ...more: []) => {
      if (requests-- <= 0) throw new Error("dead");
      const answer = service[name](id, ...more);
      if (requests > 0) return answer;
      await answer.catch(() => {});
      throw new Error("dead");
    };
  return new Proxy(service, { get: (_, name) => ask(name as "read") }) as Client;
}

/** Stands for a worker whose first deal is overtaken by a payment to this player. */
function overtaken(service: Client, id: number): Client {
  let tip: Promise<void> | undefined;
  const transact: Client["transact"] = async (deal, parts) => {
    await (tip ??= pay(service, crypto.randomUUID(), id, 1));
    return service.transact(deal, parts);
  };
  const get = (_: unknown, name: string | symbol) =>
    name === "transact" ? transact : service[name as "read"].bind(service);
  return new Proxy(service, { get }) as Client;
}

async function openMarket(t: TestContext) {
  const cluster = await startCluster(t, 1);
  const service = await connectTo(t, cluster, {});
  let lastId = 0;
  const newPlayer = async (gold: number) => {
    const id = (lastId += 10);
    await pay(service, `welcome ${id}`, id, gold);
    return { id, account: `player ${id}`, objects: [id + 1, id + 4] };
  };
  /** A seller who has made a sword, and a buyer. Each has 100 gold. */
  const newStall = async () => {
    const [seller, buyer] = [await newPlayer(100), await newPlayer(100)];
    const { id, account: sub, objects } = seller;
    const token = JSON.stringify({ sub, role: "player", avatar: id, objects });
    const player = await connectTo(t, cluster, { token, avatar: { id, place, sizeMm: 1800 } });
    const sword = id + 1;
    await player.create({ id: sword, place, sizeMm: 900 });
    const offerAt = async (price: unknown) => {
      await offer(service, seller, sword, price);
      return termsOf(await service.read(sword));
    };
    return { seller, buyer, player, sword, offerAt };
  };
  const purses = (...all: { id: number }[]) =>
    Promise.all(
      all.map(async ({ id }) => goldIn((await service.readAvatar(id)).privateProperties)),
    );
  return { service, newPlayer, newStall, purses };
}

test("the guide's economy neither loses nor mints gold", { timeout: 180_000 }, async (t) => {
  const { service, newPlayer, newStall, purses } = await openMarket(t);

  await t.test("gifts add to a purse, each once, however many workers send them", async () => {
    const ada = await newPlayer(5000);
    await Promise.all([1, 2, 3, 1, 2, 3].map((it) => pay(service, `gift ${it}`, ada.id, 100)));
    assert.deepEqual(await purses(ada), [5300]);
  });

  await t.test("no text, fraction, debt or negative price is taken", async () => {
    const { seller, buyer, offerAt } = await newStall();
    for (const price of ["30", -500, NaN, 0.5, Infinity, undefined]) {
      await assert.rejects(offerAt(price), /is no price/);
      await assert.rejects(pay(service, `sum ${price}`, buyer.id, price), /gold/);
    }
    await assert.rejects(trade(service, "dear", buyer, await offerAt(101)), /too little gold/);
    assert.deepEqual(await purses(seller, buyer), [100, 100]);
  });

  await t.test("an order that was called off stays so", async () => {
    const ada = await newPlayer(0);
    await assert.rejects(pay(service, "fine", ada.id, -10), /too little gold/);
    await pay(service, "wages", ada.id, 10);
    await assert.rejects(pay(service, "fine", ada.id, -10), /called off/);
    assert.deepEqual(await purses(ada), [10]);
  });

  await t.test("an order whose read has failed can be run again", async () => {
    const ada = await newPlayer(0);
    for (const error of [refusal("UNAVAILABLE"), { name: "FullError" }]) {
      const order = JSON.stringify(error);
      const unread = once(service, order, () => Promise.reject(error));
      await assert.rejects(unread, error);
      await pay(service, order, ada.id, 10);
    }
    assert.deepEqual(await purses(ada), [20]);
  });

  await t.test("an outage doesn't use up an order's attempts, but lost races do", async (t) => {
    t.mock.method(Math, "random", () => 0);
    const payAfter = (name: string, refusals = 60) => {
      const transact = async () => (refusals-- > 0 ? Promise.reject(refusal(name)) : undefined);
      return once({ transact }, "order", async () => []);
    };
    await payAfter("UNAVAILABLE");
    await payAfter("IN_DEAL");
    await assert.rejects(payAfter("WRONG_VALUE"), refusal("WRONG_VALUE"));
  });

  await t.test("a seller can't alter, hide or delete what is on offer", async () => {
    const { seller, player, sword, offerAt } = await newStall();
    await player.update(sword, { parent: seller.id, offset: { x: 0, y: 0, z: 0 } });
    await offerAt(30);
    const bytes = Uint8Array.of(1);
    for (const patch of [{ data: bytes }, { sizeMm: 10 }, { properties: { 9: bytes } }, { place }])
      await assert.rejects(player.update(sword, patch), refusal("RESERVED"));
    await assert.rejects(player.delete(sword), refusal("RESERVED"));
    assert.equal((await service.read(sword)).parent, undefined);
  });

  await t.test("goods that were swapped between two offers are not sold on the first", async () => {
    const { seller, buyer, player, sword, offerAt } = await newStall();
    const terms = await offerAt(30);
    await withdraw(service, terms);
    await player.update(sword, { sizeMm: 10 });
    await offerAt(30);
    await assert.rejects(trade(service, "swapped", buyer, terms), /the offer has ended/);
    assert.deepEqual(await purses(seller, buyer), [100, 100]);
  });

  await t.test("of two buyers one pays, and the seller can't offer it again", async () => {
    const { seller, buyer, offerAt } = await newStall();
    const [rival, terms] = [await newPlayer(100), await offerAt(30)];
    await Promise.allSettled([buyer, rival].map((it) => trade(service, it.account, it, terms)));
    assert.deepEqual(new Set(await purses(seller, buyer, rival)), new Set([130, 70, 100]));
    await assert.rejects(offerAt(30), /another's/);
  });

  await t.test("a second worker finishes a trade, wherever the first one died", async () => {
    // Two attempts of four requests each, and then the end of the offer.
    for (let requests = 1; requests <= 9; requests++) {
      const { seller, buyer, sword, offerAt } = await newStall();
      await service.update(sword, { reserved: { properties: [3] } });
      const { reserved } = await service.read(sword);
      const [order, terms] = [`sale ${requests}`, await offerAt(70)];
      const first = dying(overtaken(service, buyer.id), requests);
      await assert.rejects(trade(first, order, buyer, terms), /dead/);
      await trade(service, order, buyer, terms);
      assert.deepEqual(await purses(seller, buyer), [170, requests < 4 ? 30 : 31]);
      const sold = await service.read(sword);
      assert.deepEqual([sold.owner, sold.reserved, termsOf(sold)], [buyer.account, reserved, ""]);
    }
  });

  await t.test("fields that are reserved at once all stay reserved", async () => {
    const { id } = await newPlayer(0);
    const wishes = [{ outfit: true }, { properties: [3] }, { properties: [4] }];
    await Promise.all(wishes.map((it) => reserve(service, id, it)));
    const { reserved } = await service.readAvatar(id);
    assert.deepEqual([reserved?.outfit, reserved?.properties], [true, [3, 4]]);
  });
});
