// Eve is banned for an hour, and is then forgiven.
import { logIn, logOut, service } from "./cast.mjs";

const eve = await logIn("eve", 9_000_160);
const ended = new Promise((resolve) => eve.on("error", resolve));
await service.ban("eve", new Date(Date.now() + 3_600_000), "spam");
console.log((await ended).reason); // BANNED

await service.ban("eve", new Date(0));
await service.delete(9_000_160);
await logOut();
