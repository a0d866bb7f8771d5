// A camera looks at a bush 40 m away, and then asks for four times the world's threshold of 0.02.
import { Client } from "meridian-client";

const servers = [process.argv[2] ?? "ws://127.0.0.1:7400"];
const [camera, bush] = [9_000_041, 9_000_042];
const place = { x: 10_000, y: 10_000, z: 0 };
const client = new Client({ servers, camera: { id: camera, place } });

client.on("enter", async ({ id }) => {
  if (id !== bush) return;
  console.log("I see the bush");
  await client.update(camera, { threshold: "0.08" });
});
client.on("settings", async ({ threshold }) => {
  console.log(`At ${threshold} the bush is ${client.objects.has(bush) ? "there" : "too small"}`);
  await client.delete(bush);
  await client.logOut();
});

await client.connect();
await client.create({ id: bush, place: { ...place, x: 50_000 }, sizeMm: 1000 });
