// What a player has. It is in private properties, which no other player is sent.

/** @import { Avatar, Client, Patch, Properties } from "../../sdk/typescript/dist/index.js" */

/** The numbers of private properties. */
export const [GOLD, GEMS] = [0, 1];
/** What a player has until the service first writes it. @type {Record<number, number>} */
const AT_FIRST = { [GOLD]: 100, [GEMS]: 3 };

/** @param {number} what @param {Properties} values */
export const countOf = (what, values) =>
  values.has(what) ? Number(new TextDecoder().decode(values.get(what))) : AT_FIRST[what];

/**
 * An update that adds amounts to what a player had when it was read, if it still has just that.
 * @param {Avatar} player @param {Record<number, number>} amounts
 */
export function adding({ id, privateProperties: had }, amounts) {
  const kinds = Object.keys(amounts).map(Number);
  const before = Object.fromEntries(kinds.map((it) => [it, had.get(it)]));
  const after = Object.fromEntries(
    kinds.map((it) => [it, new TextEncoder().encode(`${countOf(it, had) + amounts[it]}`)]),
  );
  const patch = { isForAvatar: true, privateProperties: after };
  return { id, expected: { privateProperties: before }, patch };
}

/**
 * Takes the price and hands the goods over, in one write. Otherwise it resolves to why not.
 * @param {Client} service @param {Avatar} buyer @param {number} price @param {Patch} goods
 */
export async function charge(service, buyer, price, goods = {}) {
  if (countOf(GOLD, buyer.privateProperties) < price) return `You need ${price} gold for that.`;
  const { expected, patch } = adding(buyer, { [GOLD]: -price });
  return service.update(buyer.id, { ...patch, ...goods }, { expected }).then(
    () => undefined,
    (error) =>
      error.refusal ? "Nothing was taken from your purse. Try again." : Promise.reject(error),
  );
}
