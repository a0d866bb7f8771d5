// What a player has. It is in private properties, which no other player is sent.

/** @import { Avatar, Properties } from "../../sdk/typescript/dist/index.js" */

/** The numbers of private properties. */
export const [GOLD, GEMS, HATS] = [0, 1, 2];
/** What a player has until the service first writes it. @type {Record<number, number>} */
const AT_FIRST = { [GOLD]: 100, [GEMS]: 3, [HATS]: 0 };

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
  const totals = kinds.map((it) => countOf(it, had) + amounts[it]);
  if (
    ![...Object.values(amounts), ...totals].every(Number.isSafeInteger) ||
    Math.min(...totals) < 0
  )
    throw new Error(`avatar ${id} can't be given ${JSON.stringify(amounts)}`);
  const after = Object.fromEntries(
    kinds.map((it, at) => [it, new TextEncoder().encode(`${totals[at]}`)]),
  );
  const patch = { isForAvatar: true, privateProperties: after };
  return { id, expected: { privateProperties: before }, patch };
}

/** Whether a request surely changed nothing. @param {any} error */
export const isRefusal = (error) => error.refusal && error.refusal !== "FORGOTTEN";
