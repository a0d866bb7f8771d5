// purse.mjs: how this game writes gold, and a payment.
export const GOLD = 0;

/** @param {ReadonlyMap<number, Uint8Array>} values */
export const goldIn = (values) => Number(new TextDecoder().decode(values.get(GOLD)));

/** Adds to a purse that was read. @param {import("meridian-client").Avatar} avatar @param {number} gold */
export const adding = ({ id, privateProperties: had }, gold) => ({
  id,
  expected: { privateProperties: { [GOLD]: had.get(GOLD) } },
  patch: {
    isForAvatar: true,
    privateProperties: { [GOLD]: new TextEncoder().encode(`${goldIn(had) + gold}`) },
  },
});
