// Builds a cart, takes a seat in it, is driven across town, and steps off.
import { Client } from "meridian-client";

const [me, cart, lamp] = [9_000_091, 9_000_092, 9_000_093];
const place = { x: 10_000, y: 10_000, z: 0 };
const servers = [process.argv[2] ?? "ws://127.0.0.1:7400"];
const client = new Client({ servers, avatar: { id: me, place, sizeMm: 1800 } });
await client.connect();

await client.create({ id: cart, place, sizeMm: 4000 });
await client.create({ id: lamp, parent: cart, offset: { x: 2000, y: 0, z: 900 }, sizeMm: 300 });
await client.update(me, { parent: cart, offset: { x: -1000, y: 0, z: 500 } });

// One change moves all three, into another region, and turns them to face north.
const north = { yaw: 16_384, pitch: 0, roll: 0 };
const hasArrived = () => client.worldPoseOf(lamp)?.place.x === 700_000;
const arrival = new Promise((resolve) => client.on("frame", () => hasArrived() && resolve()));
await client.update(cart, { place: { ...place, x: 700_000 }, rotation: north });
await arrival;
console.log("The lamp is at", client.worldPoseOf(lamp).place);

await client.update(me, { parent: null });
console.log("I stand at", (await client.read(me)).place);
await client.delete(cart, { withChildren: true });
await client.logOut();
