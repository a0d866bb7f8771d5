// Ada whispers, and then speaks up. Bob stands 10 m away.
import { Client } from "meridian-client";

const servers = [process.argv[2] ?? "ws://127.0.0.1:7400"];
const standing = (id, x) => ({ id, place: { x, y: 10_000, z: 0 }, sizeMm: 1800 });
const [adaId, bobId] = [9_000_021, 9_000_022];
const ada = new Client({ servers, avatar: standing(adaId, 10_000) });
const bob = new Client({ servers, avatar: standing(bobId, 20_000) });
const say = (text, options) => ada.emit(adaId, new TextEncoder().encode(text), options);

bob.on("enter", async ({ id }) => {
  if (id !== adaId) return;
  await say("psst", { radiusMm: 2000 });
  await say("Hello, Bob");
});
bob.on("event", async (id, payload) => {
  console.log(`${id} says: ${new TextDecoder().decode(payload)}`);
  await Promise.all([ada.logOut(), bob.logOut()]);
});
bob.on("dropped", (count) => console.log(`${count} distant lines were too many to send`));

await ada.connect();
await bob.connect();
