// A service hosts a square: it sees all that is there, and hears every event.
import { Client } from "meridian-client";

const servers = [process.argv[2] ?? "ws://127.0.0.1:7400"];
const [camera, adaId] = [9_000_061, 9_000_062];
const area = { minX: 0, minY: 0, maxX: 50_000, maxY: 50_000 };
const host = new Client({ servers, subscription: { id: camera, area } });
const place = { x: 10_000, y: 10_000, z: 0 };
// Hardly anyone could see an avatar this small.
const ada = new Client({ servers, avatar: { id: adaId, place, sizeMm: 1 } });

host.on("enter", async ({ id, isAvatar }) => {
  if (!isAvatar || id === camera) return;
  console.log(`${id} has come`);
  await ada.emit(adaId, new TextEncoder().encode("Ding dong"), { radiusMm: 0 });
});
host.on("event", async (id, payload) => {
  console.log(`${id} rings: ${new TextDecoder().decode(payload)}`);
  await ada.update(adaId, { place: { ...place, x: 60_000 } });
});
host.on("leave", async ({ id }) => {
  if (id !== adaId) return;
  console.log(`${id} has gone`);
  await Promise.all([ada.logOut(), host.logOut()]);
});

await Promise.all([host.connect(), ada.connect()]);
