// A door keeps its name in one property, and whether it is open in another.
import { Client } from "meridian-client";

const [NAME, IS_OPEN] = [0, 1];
const [me, door] = [9_000_011, 9_000_012];
const place = { x: 10_000, y: 10_000, z: 0 };
const servers = [process.argv[2] ?? "ws://127.0.0.1:7400"];
const client = new Client({ servers, avatar: { id: me, place, sizeMm: 1800 } });

client.on("enter", async ({ id, isAvatar }) => {
  if (id === me) console.log(`I am ${isAvatar ? "an avatar" : "a thing"}`);
  // Only this one byte is sent to the door's viewers. The name stays as it is.
  if (id === door) await client.update(door, { properties: { [IS_OPEN]: Uint8Array.of(1) } });
});
client.on("update", async ({ id, properties }) => {
  if (id !== door || !properties.has(IS_OPEN)) return;
  console.log(`The ${new TextDecoder().decode(properties.get(NAME))} is open`);
  await client.delete(door);
  await client.logOut();
});

await client.connect();
const name = new TextEncoder().encode("garden gate");
await client.create({ id: door, place, sizeMm: 2000, properties: { [NAME]: name } });
