// A service decides where a kart is. Its driver draws each step at once, and is corrected later.
/// <reference types="node" />
import { Client } from "meridian-client";

const servers = [process.argv[2] ?? "ws://127.0.0.1:7400"];
const [KART, LAST_INPUT, WALL_X] = [9_000_181, 0, 13_000];
const start = { x: 10_000, y: 10_000, z: 0 };
/** Both sides have the rule of motion. @param {number} x @param {number} metres */
const step = (x, metres) => x + 1000 * metres;

const game = new Client({ servers });
let trueX = start.x;
game.answerCalls(async ({ payload: [input = 0, metres = 0] }) => {
  trueX = Math.min(step(trueX, Math.min(metres, 1)), WALL_X);
  // The place and the input that led to it are one change, so the driver sees them together.
  const properties = { [LAST_INPUT]: Uint8Array.of(input) };
  await game.update(KART, { place: { ...start, x: trueX }, properties });
  return new Uint8Array();
});
await game.connect();
await game.create({ id: KART, place: start, sizeMm: 2000 });

const avatar = { id: 9_000_182, place: start, sizeMm: 1800 };
const ada = new Client({ servers, avatar, framesPerS: 25 });
/** The inputs that no frame has shown yet. @type {{ input: number, metres: number }[]} */
let unseen = [];
function xToDraw() {
  const kart = ada.objects.get(KART);
  unseen = unseen.filter(({ input }) => input > (kart?.properties.get(LAST_INPUT)?.[0] ?? 0));
  return unseen.reduce((x, { metres }) => step(x, metres), kart?.place.x ?? start.x);
}
await ada.connect();

for (let input = 1; input <= 5; input++) unseen.push({ input, metres: 1 });
console.log(`I draw it at ${xToDraw() / 1000} m`);
for (const { input, metres } of unseen) await ada.call(Uint8Array.of(input, metres));
while ((xToDraw(), unseen.length > 0)) await new Promise((drawn) => setTimeout(drawn, 16));
console.log(`A wall has stopped it at ${xToDraw() / 1000} m`);
await Promise.all([game.delete(KART), ada.logOut()]);
game.close();
