// Only the game sets Ada's health, even while she is logged out.
import { logIn, logOut, sayWhy, service } from "./cast.mjs";
import { reserve } from "./reserve.mjs";

const [HEALTH, adaId] = [3, 9_000_130];
/** @param {number} points */
const health = (points) => ({ properties: { [HEALTH]: Uint8Array.of(points) } });
await reserve(service, adaId, { properties: [HEALTH] }, health(20));

const ada = await logIn("ada", adaId, health(100));
await ada.update(adaId, health(100)).catch(sayWhy); // RESERVED
console.log(`Ada has ${(await ada.read(adaId)).properties.get(HEALTH)?.[0]} points`);
await logOut(ada);
