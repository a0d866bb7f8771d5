// Ada goes home. What she builds is there, and so is she after a reload. Her guest can't build.
import { logIn, logOut, sayWhy, service } from "../rules/cast.mjs";

const [HOME, adaId, bobId] = [4001, 9_000_310, 9_000_315];
const place = { x: 608_000, y: 608_000, z: 0 };
const plot = { minX: 600_000, minY: 600_000, maxX: 616_000, maxY: 616_000 };
await service.setParcel(plot, ["ada"], { layer: HOME });
for (const id of [adaId, bobId]) {
  await service.pin(id, HOME);
  // A pin keeps only the layer. One who may not teleport also logs in where she last was.
  await service.update(id, { isForAvatar: true, place, movement: { forbidsTeleports: true } });
}

const [ada, bob] = [await logIn("ada", adaId), await logIn("bob", bobId)];
await ada.create({ id: adaId + 1, place, sizeMm: 2000 });
await bob.create({ id: bobId + 1, place, sizeMm: 2000 }).catch(sayWhy); // ON_PARCEL
await ada.logOut();

const again = await logIn("ada", adaId);
await service.pin(bobId, 0);
for (const it of await service.find({ layer: HOME, area: plot }))
  console.log(`${it.id} is at home`);

await Promise.all([again.delete(adaId + 1), service.freeParcel(plot, { layer: HOME })]);
await service.pin(adaId, 0);
for (const id of [adaId, bobId]) await service.update(id, { movement: {} });
await logOut(again, bob);
