// Ada is given gold while she is away. She finds it when she comes, and Bob is sent none of it.
import { logIn, logOut, service } from "../rules/cast.mjs";
import { pay } from "./orders.mjs";
import { GOLD, goldIn } from "./purse.mjs";

const adaId = 9_000_210;
await pay(service, "ada's gift", adaId, 100);
console.log(`The game reads ${goldIn((await service.readAvatar(adaId)).privateProperties)}`);

const [ada, bob] = [await logIn("ada", adaId), await logIn("bob", 9_000_215)];
if (!ada.privateProperties.has(GOLD))
  await new Promise((done) => ada.on("privateProperties", done));
console.log(`Ada has ${goldIn(ada.privateProperties)}`);

if (!bob.objects.has(adaId))
  await new Promise((done) => bob.on("enter", ({ id }) => id === adaId && done(id)));
console.log(`Bob reads ${(await bob.read(adaId)).privateProperties}`);
await logOut(ada, bob);
