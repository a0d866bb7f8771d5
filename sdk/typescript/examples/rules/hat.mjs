// Ada comes in a hat, and takes it off once Bob has seen it.
import { logIn, logOut } from "./cast.mjs";

const [HEAD, adaId] = [0, 9_000_110];
const hat = { sizeMm: 300, offset: { x: 0, y: 0, z: 900 }, data: new TextEncoder().encode("hat") };
const bob = await logIn("bob", 9_000_115);

bob.on("enter", async ({ id, outfit }) => {
  if (id !== adaId) return;
  console.log(`Ada wears a ${new TextDecoder().decode(outfit?.get(HEAD)?.data)}`);
  await (await ada).update(adaId, { outfit: { [HEAD]: null } });
});
bob.on("update", async ({ id, outfit }) => {
  if (id !== adaId || outfit) return;
  console.log("She has taken it off");
  await logOut(await ada, bob);
});

const ada = logIn("ada", adaId, { outfit: { [HEAD]: hat } });
