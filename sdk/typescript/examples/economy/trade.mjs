// Bob, who is logged out, buys the sword that Ada has made for 30 gold.
import { logIn, logOut, place, sayWhy, service } from "../rules/cast.mjs";
import { offer, termsOf, trade } from "./market.mjs";
import { pay } from "./orders.mjs";
import { goldIn } from "./purse.mjs";

const ada = { id: 9_000_240, account: "ada", objects: [9_000_241, 9_000_244] };
const bob = { id: 9_000_245, account: "bob" };
const [player, sword] = [await logIn("ada", ada.id), 9_000_241];
await player.create({ id: sword, place, sizeMm: 900 });
await pay(service, "bob's welcome", bob.id, 100);

await offer(service, ada, sword, 30);
const terms = termsOf(await service.read(sword));
await player.update(sword, { sizeMm: 10 }).catch(sayWhy); // RESERVED
await trade(service, "order 1", bob, terms);
const left = goldIn((await service.readAvatar(bob.id)).privateProperties);
console.log(`It is ${(await service.read(sword)).owner}'s, who has ${left} left`);
await service.delete(sword);
await logOut(player);
