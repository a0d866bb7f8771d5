// Starts the servers and the bots, measures the servers, and leaves a history to be checked.

import { fork } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { nowUs, writeTruth } from "./history.js";
import { readTracks, readWorld } from "./script.js";
import { squaresOf } from "./squares.js";

const SETTLING_MS = 3000;
const CLOCK_TICKS_PER_S = 100;

const defaults = { "room-side-m": "128", servers: "8", workers: "4", witnesses: "50" };
const { values: options, positionals } = parseArgs({
  allowPositionals: true,
  options: Object.fromEntries(
    Object.entries(defaults).map(([name, value]) => [name, { type: "string", default: value }]),
  ),
});
if (positionals.length !== 2) throw new Error("give a script's folder, and a new one for the record");
const [script, record] = positionals;
mkdirSync(record);
mkdirSync(`${record}/bots`);

const [world, tracks] = [readWorld(script), readTracks(script)];
const avatars = tracks.filter((track) => track.isAvatar);
chooseWitnesses(Number(options.witnesses));

const servers = await startAll(
  "server.js",
  deal(squaresOf(world, 1000 * options["room-side-m"]), options.servers),
  (squares) => ({ squares, threshold: world.threshold }),
);
const [squares, setUpUs] = [servers.flatMap(({ reply }) => reply), nowUs()];
const witnessesFirst = tracks.toSorted((a, b) => Number(!a.isWitness) - Number(!b.isWitness));
const workers = await startAll("bots.js", deal(witnessesFirst, options.workers), (tracks) => {
  return { world, squares, tracks, record, setUpUs };
});

const startUs = nowUs() + 1e6;
const endUs = startUs + 1000 * (world.durationMs + SETTLING_MS);
const reports = Promise.all(workers.map(({ child }) => ask(child, { startUs, endUs })));
const [before, after] = [await usageAt(world.warmupMs), await usageAt(world.durationMs)];
const latenessMs = (await reports).flat().sort((a, b) => a - b);
servers.forEach(({ child }) => child.disconnect());
writeTruth(record, world, tracks, { setUpUs, startUs, endUs });

const timedS = (world.durationMs - world.warmupMs) / 1000;
const cores = after.map(({ cpuS }, index) => (cpuS - before[index].cpuS) / timedS);
const sum = (numbers) => numbers.reduce((a, b) => a + b);
const figures = {
  viewers: avatars.length,
  rooms: squares.length,
  server_cores: sum(cores),
  busiest_server_cores: Math.max(...cores),
  viewers_per_core: avatars.length / sum(cores),
  server_rss_mb: sum(after.map(({ rssMb }) => rssMb)),
  bot_lateness_p99_ms: latenessMs[Math.floor(0.99 * latenessMs.length)],
};
console.log(JSON.stringify(figures, (_, it) => (it.toFixed ? Number(it.toFixed(2)) : it)));

/** At random, among the avatars that stay for the whole run. */
function chooseWitnesses(count) {
  const staying = avatars.filter(({ keys }) => keys[0].atMs === 0 && keys.at(-1).step !== "leave");
  while (count-- > 0 && staying.length > 0) {
    staying.splice(Math.floor(Math.random() * staying.length), 1)[0].isWitness = true;
  }
}

function deal(items, hands) {
  const length = Math.min(hands, items.length);
  return Array.from({ length }, (_, hand) => items.filter((_, n) => n % length === hand));
}

function startAll(file, shares, orders) {
  const start = async (share) => {
    const child = fork(new URL(file, import.meta.url), { env: { NODE_ENV: "production" } });
    child.on("exit", (code) => code === 0 || process.exit(1));
    return { child, reply: await ask(child, orders(share)) };
  };
  return Promise.all(shares.map(start));
}

async function ask(child, message) {
  child.send(message);
  return (await once(child, "message"))[0];
}

async function usageAt(scriptMs) {
  await sleep(scriptMs + (startUs - nowUs()) / 1000);
  return servers.map(({ child }) => {
    const stat = readFileSync(`/proc/${child.pid}/stat`, "utf8").split(") ")[1].split(" ");
    const [user, system, pages] = [stat[11], stat[12], stat[21]].map(Number);
    return { cpuS: (user + system) / CLOCK_TICKS_PER_S, rssMb: (pages * 4096) / 1e6 };
  });
}
