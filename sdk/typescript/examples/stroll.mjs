// Logs in, puts a lamp down, and walks away until it is out of sight.
import { Client } from "meridian-client";

const [me, lamp] = [9_000_001, 9_000_002];
const place = { x: 10_000, y: 10_000, z: 0 };
const servers = [process.argv[2] ?? "ws://127.0.0.1:7400"];
const client = new Client({ servers, avatar: { id: me, place, sizeMm: 1800 } });

client.on("enter", async ({ id, data }) => {
  if (id !== lamp) return;
  console.log(`I see a ${new TextDecoder().decode(data)}`);
  await client.update(me, { place: { ...place, x: 200_000 } });
});
client.on("leave", async ({ id }) => {
  if (id !== lamp) return;
  console.log("It is out of sight");
  await client.delete(lamp);
  await client.logOut();
});

await client.connect();
await client.create({ id: lamp, place, sizeMm: 400, data: new TextEncoder().encode("lamp") });
