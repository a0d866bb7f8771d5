// One process of bots. Rooms share nothing, so it sends each change to every room that may see it.

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Log, nowUs } from "./history.js";
import { dataOf, statesOf } from "./script.js";
import { MARGIN_MM, gapMm } from "./squares.js";
import { Viewer, join } from "./viewer.js";

const BATCH_MS = 10;

process.on("disconnect", () => process.exit());
const [{ world, squares, tracks, record, setUpUs }] = await once(process, "message");
const outlets = await Promise.all(
  squares.map(async (square) => ({ square, room: await join(square, {}), batch: [] })),
);
const bots = tracks.map(cast);
const agenda = Array.from({ length: world.durationMs + 1 }, () => []);
bots.forEach(advance);

const logins = agenda[0].map((bot) => [bot.viewer, bot.state]);
agenda[0].splice(0).forEach((bot) => (send(bot), advance(bot)));
flush();
for (const [viewer, place] of logins) await viewer?.follow(place);
process.send("ready");

const [{ startUs, endUs }] = await once(process, "message");
const latenessMs = await play();
await sleep((endUs - nowUs()) / 1000);
for (const { viewer } of bots) viewer?.log?.close();
process.send(latenessMs, () => process.exit());

function cast(track) {
  const log = track.isWitness && new Log(`${record}/bots/${track.id}.sights`);
  const viewer = track.isAvatar ? new Viewer(track.id, squares, log || undefined) : undefined;
  if (log) log.write(`watch ${setUpUs} ${track.id}`);
  const states = statesOf(track, world.durationMs);
  return { id: track.id, states, state: undefined, viewer, holders: new Set() };
}

function advance(bot) {
  bot.state = bot.states.next().value;
  if (bot.state) agenda[bot.state.atMs].push(bot);
}

/** Returns by how much each millisecond of the timed part was played late. */
async function play() {
  const latenessMs = [];
  for (let nextMs = 1; nextMs <= world.durationMs; await sleep(BATCH_MS)) {
    const nowMs = (nowUs() - startUs) / 1000;
    for (; nextMs <= Math.min(nowMs, world.durationMs); nextMs++) {
      if (nextMs >= world.warmupMs) latenessMs.push(nowMs - nextMs);
      for (const bot of agenda[nextMs].splice(0)) {
        send(bot);
        if (bot.state.size > 0) void bot.viewer?.follow(bot.state);
        else bot.viewer?.leave();
        advance(bot);
      }
    }
    flush();
  }
  return latenessMs;
}

/** An avatar's move goes to its own room on its own connection. All else goes in batches. */
function send({ id, state, viewer, holders }) {
  const { version, x, y, z, size, yaw, pitch } = state;
  const reachMm = MARGIN_MM + size / world.threshold;
  for (const outlet of outlets) {
    const isSeen = size > 0 && gapMm(outlet.square, state) <= reachMm;
    if (!isSeen && !holders.delete(outlet)) continue;
    const change = [id, version, x, y, z, isSeen ? size : 0, yaw, pitch];
    if (isSeen && !holders.has(outlet)) {
      holders.add(outlet);
      change.push(dataOf(id));
    }
    if (viewer?.square === outlet.square) viewer.room.send("changes", [change]);
    else outlet.batch.push(change);
  }
}

function flush() {
  for (const { room, batch } of outlets) if (batch.length > 0) room.send("changes", batch.splice(0));
}
