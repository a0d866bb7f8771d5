// Writes what clients send and see, in the format of proof/checker/FORMAT.md.

import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { crc32 } from "node:zlib";

import type { Client, World, WorldObject } from "../src/node.js";
import type { Change } from "../src/world.js";

const nowUs = () => Math.round(performance.now() * 1000);

function state({ id, version, place, sizeMm, rotation, data }: WorldObject): string {
  const words = [...Object.values(place), sizeMm, ...Object.values(rotation), crc32(data)];
  return `${id} ${version} ${crc32(new Uint32Array(words))}`;
}

function fields({ place, sizeMm, rotation, data, expectedVersion }: Change): string {
  const all = [
    place && `${place.x} ${place.y} ${place.z}`,
    sizeMm,
    rotation && `${rotation.yaw} ${rotation.pitch} ${rotation.roll}`,
    data && `${data.length} ${crc32(data)}`,
    expectedVersion,
  ];
  return all.map((field) => field ?? "-").join(" ");
}

export class History {
  #logs = new Map<string, string[]>();
  #faults: string[] = [];

  /** Gives a session's recorder, which notes a change and then the answer that `send` gets. */
  writer(session: number): (change: Change, send: () => Promise<number>) => Promise<void> {
    const log = this.#open(`${session}.changes`);
    let lastSequence = 0;
    return async (change, send) => {
      const name = `${session} ${++lastSequence}`;
      log.push(`${change.verb} ${nowUs()} ${name} ${change.id} ${fields(change)}`);
      const version = await send();
      log.push(`ok ${nowUs()} ${name} ${version}`);
    };
  }

  /** Notes all that `client` tells its listeners. */
  witness(client: Client, avatar: number): void {
    const log = this.#open(`${avatar}.sights`);
    log.push(`watch ${nowUs()} ${avatar}`);
    client.on("enter", (object) => log.push(`+ ${state(object)}`));
    client.on("update", (object) => log.push(`= ${state(object)}`));
    client.on("leave", ({ id }) => log.push(`- ${id}`));
    client.on("frame", (version) => log.push(`frame ${nowUs()} ${version}`));
  }

  fault(what: string): void {
    this.#faults.push(`{ at = ${nowUs()}, what = "${what}" }`);
  }

  async readBack(client: Client): Promise<void> {
    for (let region = 0; region < client.world!.columns * client.world!.rows; region++) {
      const { owned, departed } = await client.scan(region);
      this.#open(`${region}.stored`).push(
        `region ${region}`,
        ...owned.map((object) => `owned ${state(object)}`),
        ...departed.map((object) => `departed ${state(object)}`),
      );
    }
  }

  /** Ends the run. What came before `timedFromMs` is checked for safety only. */
  save(folder: string, world: World, timedFromMs: number): void {
    const { name, columns, rows, regionSideMm, threshold, avatarGraceMs } = world;
    const run = `
      timed_from = ${Math.round(timedFromMs * 1000)}
      end = ${nowUs()}
      default_budget_bytes_per_s = 200000
      clock_error_us = 0
      clock_offsets_us = {}
      faults = [${this.#faults}]
      excuses = []
      [world]
      name = "${name}"
      land = { columns = ${columns}, rows = ${rows}, region_side_mm = ${regionSideMm} }
      threshold = "${threshold}"
      avatar_grace_ms = ${avatarGraceMs}`;
    mkdirSync(join(folder, "typescript"), { recursive: true });
    writeFileSync(join(folder, "run.toml"), run);
    for (const [file, lines] of this.#logs) {
      writeFileSync(join(folder, "typescript", file), lines.join("\n") + "\n");
    }
  }

  #open(file: string): string[] {
    const lines: string[] = [];
    this.#logs.set(file, lines);
    return lines;
  }
}
