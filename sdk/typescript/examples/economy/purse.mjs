// purse.mjs: how this game writes gold, and a payment.
export const GOLD = 0;

/** @param {ReadonlyMap<number, Uint8Array>} values */
export const goldIn = (values) => Number(new TextDecoder().decode(values.get(GOLD)));

/** Adds to a purse that was read. @param {import("meridian-client").Avatar} avatar @param {number} gold */
export function adding({ id, privateProperties: had }, gold) {
  const total = goldIn(had) + gold;
  if (![gold, total].every(Number.isSafeInteger)) throw new Error(`${gold} is no sum of gold`);
  if (total < 0) throw new Error("too little gold");
  const privateProperties = { [GOLD]: new TextEncoder().encode(`${total}`) };
  const expected = { privateProperties: { [GOLD]: had.get(GOLD) } };
  return { id, expected, patch: { isForAvatar: true, privateProperties } };
}
