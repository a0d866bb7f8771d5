// Bob, who is logged out, buys Ada's sword for 30 gold.
import { logIn, logOut, place, service } from "../rules/cast.mjs";
import { adding, goldIn } from "./purse.mjs";

/** @param {string} dealId @param {{ id: number, account: string }[]} parties @param {number} item @param {number} price */
async function trade(dealId, [from, to], item, price) {
  const [seller, buyer] = await Promise.all([
    service.readAvatar(from.id),
    service.readAvatar(to.id),
  ]);
  if (goldIn(buyer.privateProperties) < price) throw new Error("too little gold");
  await service.transact(dealId, [
    adding(buyer, -price),
    adding(seller, price),
    { id: item, expected: { owner: from.account }, patch: { owner: to.account, parent: null } },
  ]);
}

const [ada, bob] = [
  { id: 9_000_240, account: "ada" },
  { id: 9_000_245, account: "bob" },
];
const [player, sword] = [await logIn("ada", ada.id), 9_000_241];
await service.create({ id: sword, place, sizeMm: 900, owner: "ada" });
await service.update(bob.id, adding(await service.readAvatar(bob.id), 100).patch);

await trade(crypto.randomUUID(), [ada, bob], sword, 30);
const left = goldIn((await service.readAvatar(bob.id)).privateProperties);
console.log(`It is ${(await service.read(sword)).owner}'s, who has ${left} left`);
await service.delete(sword);
await logOut(player);
