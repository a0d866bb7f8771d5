// Ada buys a hat: one write takes the gold and puts the hat on. A second one on the same reading is refused.
import { logIn, logOut, sayWhy, service } from "../rules/cast.mjs";
import { adding, goldIn } from "./purse.mjs";

const adaId = 9_000_220;
const ada = await logIn("ada", adaId);
await service.update(adaId, adding(await service.readAvatar(adaId), 100).patch);

const { expected, patch } = adding(await service.readAvatar(adaId), -30);
const hat = { outfit: { 0: { sizeMm: 300 } }, reserved: { outfit: true } };
await service.update(adaId, { ...patch, ...hat }, { expected });
await service.update(adaId, { ...patch, ...hat }, { expected }).catch(sayWhy); // WRONG_VALUE
console.log(`Ada has ${goldIn((await service.readAvatar(adaId)).privateProperties)} left`);
await logOut(ada);
