// A service keeps a painting in a private room, lets Ada in, and shuts her out again.
import { Client } from "meridian-client";

const servers = [process.argv[2] ?? "ws://127.0.0.1:7400"];
const [ROOM, adaId, painting] = [7, 9_000_031, 9_000_032];
const place = { x: 10_000, y: 10_000, z: 0 };
const service = new Client({ servers });
const ada = new Client({ servers, avatar: { id: adaId, place, sizeMm: 1800 } });

ada.on("enter", async ({ id, layer }) => {
  if (id !== painting) return;
  console.log(`I see the painting on layer ${layer}`);
  // This is saved: no token lets her in again, until a service grants or withdraws the layer.
  await service.revokeLayer(adaId, ROOM);
});
ada.on("leave", async ({ id }) => {
  if (id !== painting) return;
  console.log("It is hidden again");
  await service.delete(painting);
  await Promise.all([ada.logOut(), service.logOut()]);
});

await Promise.all([service.connect(), ada.connect()]);
await service.create({ id: painting, place, sizeMm: 1000, layer: ROOM });
await service.grantLayer(adaId, ROOM);
