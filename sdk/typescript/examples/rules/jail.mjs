// The game puts Ada in jail, and lets her out again.
import { logIn, logOut, place, sayWhy, service } from "./cast.mjs";

const adaId = 9_000_140;
const ada = await logIn("ada", adaId);
ada.on("moved", async (avatar) => {
  console.log(`I have been moved to ${avatar.place.x / 1000} m`);
  await ada.update(adaId, { place }).catch(sayWhy); // TOO_FAST
  await service.update(adaId, { movement: {} });
  await ada.update(adaId, { place });
  await logOut(ada);
});

await service.update(adaId, { place: { ...place, x: 900_000 }, movement: { topSpeedMmPerS: 0 } });
