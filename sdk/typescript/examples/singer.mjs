// A service features a singer. Ada saves bytes with less detail, and still gets his every step promptly.
import { Client } from "meridian-client";

const servers = [process.argv[2] ?? "ws://127.0.0.1:7400"];
const [adaId, singer] = [9_000_071, 9_000_072];
const place = { x: 10_000, y: 10_000, z: 0 };
const service = new Client({ servers });
const ada = new Client({ servers, avatar: { id: adaId, place, sizeMm: 1800 }, lessDetail: true });

ada.on("enter", ({ id }) => {
  if (id === singer) service.update(singer, { place: { ...place, x: 81_000 } });
});
ada.on("update", async ({ id }) => {
  if (id !== singer) return;
  const { isFeatured } = await service.read(singer);
  console.log(isFeatured ? "The star has moved" : "Somebody has moved");
  await service.delete(singer);
  await Promise.all([ada.logOut(), service.logOut()]);
});

await Promise.all([service.connect(), ada.connect()]);
const stage = { ...place, x: 80_000 };
await service.create({ id: singer, place: stage, sizeMm: 1800, isFeatured: true });
