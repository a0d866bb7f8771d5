// orders.mjs: makes an order once, however many workers run it, or die in it.
/** @import { Client, DealPart } from "meridian-client" */
import { adding } from "./purse.mjs";

/** No object ever has this id. */
const NOTHING = Number.MAX_SAFE_INTEGER;
const [RACES, PASSING] = [50, ["WRONG_VALUE", "IN_DEAL", "UNAVAILABLE"]];
/** @param {any} error */
const isPassing = (error) => PASSING.includes(error?.refusal) || error?.name === "FullError";

/**
 * Every worker sends the same ids, so all are told the same outcomes, and stop at the same one.
 * @param {Client} service @param {string} order @param {() => Promise<DealPart[]>} decide
 */
export async function once(service, order, decide) {
  for (let attempt = 1, races = 0; ; attempt++) {
    let objection;
    // It may object only because the order was made. A deal that can't be made finds out.
    const parts = await decide().catch((error) => ((objection = error), [{ id: NOTHING }]));
    if (isPassing(objection)) throw objection;
    const error = await service.transact(`${order}/${attempt}`, parts).catch((it) => it);
    if (!error || (objection && error.refusal === "DUPLICATE_DEAL")) return;
    if (error.part === NOTHING) throw objection ?? new Error(`${order} was called off`);
    if (error.refusal === "WRONG_VALUE") races++;
    if (!PASSING.includes(error.refusal) || races === RACES) throw error;
    await new Promise((wake) => setTimeout(wake, Math.random() * 20 * Math.min(attempt, RACES)));
  }
}

/** @param {Client} service @param {string} order @param {number} id @param {number} gold */
export const pay = (service, order, id, gold) =>
  once(service, order, async () => [adding(await service.readAvatar(id), gold)]);
