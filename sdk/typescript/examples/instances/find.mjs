// All that is Ada's: what she has made and not sold, and what she has bought.
import { logIn, logOut, place, sayWhy, service } from "../rules/cast.mjs";

const ada = await logIn("ada", 9_000_320);
await ada.create({ id: 9_000_321, place, sizeMm: 900 });
await service.create({ id: 9_000_329, place, sizeMm: 900, owner: "ada" });

const hers = await service.find({ owner: "ada", ids: [9_000_321, 9_000_324] });
console.log(hers.map((it) => it.id).join(" "));
await service.find({}).catch(sayWhy); // BAD_FILTER

// Whatever she has sold meanwhile is spared.
await Promise.all(hers.map((it) => service.delete(it.id, { expected: { owner: it.owner } })));
await logOut(ada);
