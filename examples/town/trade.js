// A trade between two players: one offers a gem, and the other buys it. The service makes that one deal.

/** @import { Client } from "../../sdk/typescript/dist/index.js" */
import { adding, countOf, GEMS, GOLD, isRefusal } from "./purse.js";

/** A player calls the service with one of these words, and the other's avatar. */
export const [OFFER, BUY] = ["offer", "buy"];
export const GEM_PRICE = 15;

/** By seller: to whom it offers a gem, and the id of that deal. @type {Map<number, { buyer: number, dealId: string }>} */
const offers = new Map();

/** @param {Client} service @param {number} seller @param {number} buyer */
export async function offerGem(service, seller, buyer) {
  offers.set(seller, { buyer, dealId: crypto.randomUUID() });
  await service.send({ avatar: buyer }, new TextEncoder().encode(`${seller}`));
  return "You have offered a gem. The other player can now buy it.";
}

/** @param {Client} service @param {number} buyerId @param {number} sellerId */
export async function buyGem(service, buyerId, sellerId) {
  const offer = offers.get(sellerId);
  if (offer?.buyer !== buyerId) return "That offer has lapsed.";
  offers.delete(sellerId);
  const [buyer, seller] = await Promise.all(
    [buyerId, sellerId].map((it) => service.readAvatar(it)),
  );
  if (countOf(GOLD, buyer.privateProperties) < GEM_PRICE)
    return `You need ${GEM_PRICE} gold for that.`;
  if (countOf(GEMS, seller.privateProperties) < 1) return "The seller has no gem left.";
  const parts = [
    adding(buyer, { [GOLD]: -GEM_PRICE, [GEMS]: 1 }),
    adding(seller, { [GOLD]: GEM_PRICE, [GEMS]: -1 }),
  ];
  return service.transact(offer.dealId, parts).then(
    () => "The gem and the gold changed hands in one deal. No failure could have parted them.",
    (error) =>
      isRefusal(error) ? "The deal fell through, and changed nothing." : Promise.reject(error),
  );
}
