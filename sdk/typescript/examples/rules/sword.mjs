// Ada makes a sword, and the game gives it to Bob.
import { logIn, logOut, place, sayWhy, service } from "./cast.mjs";

const [ada, bob] = [await logIn("ada", 9_000_120), await logIn("bob", 9_000_125)];
const sword = 9_000_121;
await ada.create({ id: sword, place, sizeMm: 900 });
await service.update(sword, { owner: "bob" }, { expected: { owner: null } });

await ada.delete(sword).catch(sayWhy); // NOT_OWNER
console.log(`It is ${(await service.read(sword)).owner}'s`);
await bob.delete(sword);
await logOut(ada, bob);
