// market.mjs: an offer freezes an item, and names the terms on which it is sold.
/** @import { Client, WorldObject } from "meridian-client" */
/** @typedef {{ id: number, account: string }} Player */
import { once } from "./orders.mjs";
import { adding } from "./purse.mjs";

const OFFER = 1;
const LOCKS = { deletion: true, place: true, layer: true };
const FROZEN = { ...LOCKS, data: true, size: true, properties: [...Array(64).keys()] };
/** @param {string} terms */
const offering = (terms) => ({ privateProperties: { [OFFER]: new TextEncoder().encode(terms) } });

/** Show a buyer the item and its terms from one read. @param {WorldObject} item */
export const termsOf = (item) => new TextDecoder().decode(item.privateProperties?.get(OFFER));

/** @param {Client} service @param {Player & { objects: number[] }} seller @param {number} id @param {number} price */
export async function offer(service, seller, id, price) {
  if (!Number.isSafeInteger(price) || price < 0) throw new Error(`${price} is no price`);
  const item = await service.read(id);
  const { owner, reserved = {} } = item;
  // What a player has made has no owner, and an id from its token.
  const isMade = id >= seller.objects[0] && id <= seller.objects[1];
  if (owner ? owner !== seller.account : !isMade) throw new Error("it is another's");
  if (termsOf(item)) throw new Error("it is on offer already");
  const terms = { id, seller: seller.id, price, owner, reserved, serial: crypto.randomUUID() };
  const patch = { ...offering(JSON.stringify(terms)), parent: null, reserved: FROZEN };
  await service.update(id, patch, { expected: { owner, ...offering("") } });
}

/** Ends an offer, unless it has ended. @param {Client} service @param {string} terms */
export async function withdraw(service, terms) {
  const { id, reserved } = JSON.parse(terms);
  for (;;) {
    const ending = service.update(id, { ...offering(""), reserved }, { expected: offering(terms) });
    const error = await ending.then(() => undefined).catch((it) => it);
    if (!error || ["WRONG_VALUE", "UNKNOWN_ID"].includes(error.refusal)) return;
    if (error.refusal !== "IN_DEAL") throw error;
    await new Promise((wake) => setTimeout(wake, 50));
  }
}

/** @param {Client} service @param {string} order @param {Player} buyer @param {string} terms */
export async function trade(service, order, buyer, terms) {
  const { id, seller, price, owner } = JSON.parse(terms);
  await once(service, order, async () => {
    const item = await service.read(id);
    if (termsOf(item) !== terms || item.owner !== owner) throw new Error("the offer has ended");
    return [
      adding(await service.readAvatar(buyer.id), -price),
      adding(await service.readAvatar(seller), price),
      { id, expected: { owner, ...offering(terms) }, patch: { owner: buyer.account } },
    ];
  });
  await withdraw(service, terms);
}
