// The game pins Ada's chest to the floor.
import { logIn, logOut, place, sayWhy, service } from "../rules/cast.mjs";

const ada = await logIn("ada", 9_000_230);
const chest = 9_000_231;
await ada.create({ id: chest, place, sizeMm: 800 });
const { reserved, version: expectedVersion } = await service.read(chest);
const locks = { deletion: true, place: true, layer: true };
await service.update(chest, { reserved: { ...reserved, ...locks } }, { expectedVersion });

await ada.update(chest, { place: { ...place, x: 11_000 } }).catch(sayWhy); // RESERVED
await ada.delete(chest).catch(sayWhy); // RESERVED
await service.delete(chest);
await logOut(ada);
