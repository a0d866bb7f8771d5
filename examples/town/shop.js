// The shop, which sells hats and lets the plot.

/** @import { Call, Client } from "../../sdk/typescript/dist/index.js" */
import { adding, countOf, GOLD, HATS, isRefusal } from "./purse.js";
import { HAT, HEAD, LEASE, NAME, PLOT, PRICES, toBytes, toPlace, toText } from "./town.js";
import { BUY, buyGem, OFFER, offerGem } from "./trade.js";

/** An object that is too small to see. One of its private properties names the plot's tenant. */
export const DEED = 8_000_005;
const TENANT = 0;
/** A tenant who is back within this time has only reloaded the page. */
const RELOAD_MS = 15_000;
const NOT_PAID = "Nothing was taken from your purse. Try again.";

/** @type {Promise<unknown>} */
let lastTurn = Promise.resolve();

/** Answers a player's call, in words for that player. @param {Client} service @param {Call} call */
export async function keepShop(service, { account, avatar, payload }) {
  const [word, other] = toText(payload).split(" ");
  if (!avatar) return "The shop serves only those who are in town.";
  if (word === OFFER) return offerGem(service, avatar, Number(other));
  if (word === BUY) return buyGem(service, avatar, Number(other));
  if (word === HAT) return sellHat(service, avatar);
  if (word === LEASE) return lease(service, account, avatar);
  return "The shop has no such thing.";
}

/** Takes the price and hands the hat over, in one write. @param {Client} service @param {number} id */
async function sellHat(service, id) {
  const buyer = await service.readAvatar(id);
  if (countOf(HATS, buyer.privateProperties) > 0) return "You wear a hat already.";
  if (countOf(GOLD, buyer.privateProperties) < PRICES.hat)
    return `You need ${PRICES.hat} gold for that.`;
  const { expected, patch } = adding(buyer, { [GOLD]: -PRICES.hat, [HATS]: 1 });
  const hat = { data: toBytes("hat"), sizeMm: 700, offset: toPlace({ x: 0, y: 0, z: 0.8 }) };
  // From now on only the shop dresses this avatar, and each of its logins finds the hat on.
  const goods = { outfit: { [HEAD]: hat }, reserved: { ...buyer.reserved, outfit: true } };
  return service.update(id, { ...patch, ...goods }, { expected }).then(
    () => "You wear a hat. It is a part of your avatar, so it comes and goes with you.",
    (error) => (isRefusal(error) ? NOT_PAID : Promise.reject(error)),
  );
}

/**
 * A parcel can't be a part of a deal. So the gold buys the deed, and the parcel follows that.
 * @param {Client} service @param {string} account @param {number} id
 */
async function lease(service, account, id) {
  const tenant = await tenantOf(service);
  if (tenant === account) return honourDeed(service).then(() => "The brown plot is yours already.");
  const name = tenant && (await awaitTenant(service, tenant));
  if (name) return `${name} has the plot, until they leave town.`;
  const buyer = await service.readAvatar(id);
  if (countOf(GOLD, buyer.privateProperties) < PRICES.lease)
    return `You need ${PRICES.lease} gold for that.`;
  /** @param {string} it */
  const naming = (it) => ({ privateProperties: { [TENANT]: toBytes(it) } });
  const deed = { id: DEED, expected: naming(tenant), patch: naming(account) };
  try {
    // The deed's condition keeps a repeated call from paying again, so any id will do.
    await service.transact(crypto.randomUUID(), [adding(buyer, { [GOLD]: -PRICES.lease }), deed]);
  } catch (error) {
    return isRefusal(error) ? NOT_PAID : Promise.reject(error);
  }
  await honourDeed(service);
  return "The brown plot is yours. The servers let nobody else put a cup down there.";
}

/** Makes the plot its tenant's parcel. Each service does so as it starts, in case the last died first. @param {Client} service */
export function honourDeed(service) {
  const { x, y, reach } = PLOT;
  const [min, max] = [-reach, reach].map((by) => toPlace({ x: x + by, y: y + by }));
  const area = { minX: min.x, minY: min.y, maxX: max.x, maxY: max.y };
  const honour = async () => {
    const tenant = await tenantOf(service);
    if (tenant) await service.setParcel(area, [tenant]);
  };
  // One at a time, or an earlier tenant's parcel could be set last.
  return (lastTurn = lastTurn.then(honour, honour));
}

/** @param {Client} service @returns {Promise<string>} */
async function tenantOf(service) {
  return toText((await service.read(DEED)).privateProperties?.get(TENANT));
}

/** The tenant's name, unless it has left town. @param {Client} service @param {string} tenant */
async function awaitTenant(service, tenant) {
  for (const until = Date.now() + RELOAD_MS; ;) {
    const isLast = Date.now() > until;
    // In this town, an account is named after its avatar's id.
    const { version, properties } = await service.readAvatar(Number(tenant));
    if (version > 0) return toText(properties.get(NAME)) || "Someone";
    if (isLast) return undefined;
    await new Promise((wake) => setTimeout(wake, 250));
  }
}
