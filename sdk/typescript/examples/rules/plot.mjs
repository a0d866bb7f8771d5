// Bob rents a plot. Ada may walk on it, but not build there.
import { logIn, logOut, place, sayWhy, service } from "./cast.mjs";

const plot = { minX: 0, minY: 0, maxX: 16_000, maxY: 16_000 };
await service.setParcel(plot, ["bob"]);
const [ada, bob] = [await logIn("ada", 9_000_150), await logIn("bob", 9_000_155)];

await ada.create({ id: 9_000_151, place, sizeMm: 2000 }).catch(sayWhy); // ON_PARCEL
await bob.create({ id: 9_000_156, place, sizeMm: 2000 });
console.log(`It is for ${(await service.scan(0)).parcels[0].accounts}`);

await Promise.all([bob.delete(9_000_156), service.freeParcel(plot)]);
await logOut(ada, bob);
