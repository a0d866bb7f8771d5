// Ada buys a hat: one write takes the gold, and gives the hat and a receipt. A second one is refused.
import { logIn, logOut, sayWhy, service } from "../rules/cast.mjs";
import { reserve } from "../rules/reserve.mjs";
import { pay } from "./orders.mjs";
import { adding, goldIn } from "./purse.mjs";

const [RECEIPT, adaId] = [2, 9_000_220];
const ada = await logIn("ada", adaId);
await pay(service, "ada's wages", adaId, 100);
await reserve(service, adaId, { outfit: true });

async function buyHat() {
  const { expected, patch } = adding(await service.readAvatar(adaId), -30);
  const privateProperties = { ...patch.privateProperties, [RECEIPT]: Uint8Array.of(1) };
  await service.update(
    adaId,
    { ...patch, privateProperties, outfit: { 0: { sizeMm: 300 } } },
    { expected: { privateProperties: { ...expected.privateProperties, [RECEIPT]: null } } },
  );
}
await buyHat();
await buyHat().catch(sayWhy); // WRONG_VALUE
console.log(`Ada has ${goldIn((await service.readAvatar(adaId)).privateProperties)} left`);
await logOut(ada);
