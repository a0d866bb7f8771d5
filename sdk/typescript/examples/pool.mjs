// Two workers share a guard. One drives it, and the other takes over when that one dies.
/// <reference types="node" />
import { setTimeout as sleep } from "node:timers/promises";
import { Client, RefusedError } from "meridian-client";

const servers = [process.argv[2] ?? "ws://127.0.0.1:7400"];
const [GUARD, PATIENCE_MS] = [9_000_191, 1000];

/** Tends one NPC until the client ends. @param {Client} client @param {number} id @param {() => void} onStep */
async function tend(client, id, onStep) {
  for (;;) {
    try {
      // If anybody drives it meanwhile, the first step is refused.
      let { version, place } = await client.read(id);
      await sleep(PATIENCE_MS);
      for (;;) {
        place = { ...place, x: 10_000 + ((place.x + 100) % 5000) };
        version = await client.update(id, { place }, { expectedVersion: version });
        onStep();
        await sleep(100);
      }
    } catch (error) {
      if (!(error instanceof RefusedError)) return;
      if (!["WRONG_VERSION", "UNAVAILABLE", "FORGOTTEN"].includes(error.refusal)) throw error;
      await sleep(PATIENCE_MS * Math.random());
    }
  }
}

const [first, second] = [new Client({ servers }), new Client({ servers })];
await Promise.all([first.connect(), second.connect()]);
await first.create({ id: GUARD, place: { x: 10_000, y: 10_000, z: 0 }, sizeMm: 1800 });

await new Promise((stepped) => tend(first, GUARD, () => stepped(true)));
console.log("The first worker drives the guard");
const takeover = new Promise((stepped) => tend(second, GUARD, () => stepped(true)));
first.close();
await takeover;
console.log("The second has taken over");
await second.delete(GUARD);
second.close();
