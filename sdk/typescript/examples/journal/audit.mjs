// Who deleted the chest?
import { logIn, logOut, place, service } from "../rules/cast.mjs";

await service.keepJournal(4_000_000);
const ada = await logIn("ada", 9_000_240);
const chest = 9_000_241;
await ada.create({ id: chest, place, sizeMm: 800, data: new TextEncoder().encode("oak") });
await ada.delete(chest);

// A real reader keeps these in its database, and follows every region.
const [region, cursors] = [0, new Map()];
for await (const entry of service.journal(region, cursors.get(region))) {
  cursors.set(region, entry.cursor);
  if (entry.kind === "gap") console.log("Some edits are missing");
  if (entry.kind === "deleted" && entry.id === chest) {
    console.log(
      `${entry.account} deleted a chest of ${new TextDecoder().decode(entry.before?.data)}`,
    );
    break;
  }
}
await logOut(ada);
