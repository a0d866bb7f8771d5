// Ada goes home. What she builds is there, and so is she after a reload. Her guest can't build.
import { logIn, logOut, place, sayWhy, service } from "../rules/cast.mjs";

const [HOME, adaId, bobId] = [4001, 9_000_310, 9_000_315];
const plot = { minX: 0, minY: 0, maxX: 16_000, maxY: 16_000 };
await service.setParcel(plot, ["ada"], { layer: HOME });
await Promise.all([service.pin(adaId, HOME), service.pin(bobId, HOME)]);

const [ada, bob] = [await logIn("ada", adaId), await logIn("bob", bobId)];
await ada.create({ id: adaId + 1, place, sizeMm: 2000 });
await bob.create({ id: bobId + 1, place, sizeMm: 2000 }).catch(sayWhy); // ON_PARCEL
await ada.logOut();

const again = await logIn("ada", adaId);
await service.pin(bobId, 0);
for (const it of await service.find({ layer: HOME })) console.log(`${it.id} is at home`);
await logOut(again, bob);
