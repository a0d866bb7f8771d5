// The run's record, in the format of docs/testing/history.md, so that `meridian check` can judge it.

import { closeSync, openSync, writeFileSync, writeSync } from "node:fs";
import { crc32 } from "node:zlib";
import { dataOf, statesOf } from "./script.js";

const words = new Uint32Array(8);

/** One clock for every process on the machine. */
export function nowUs() {
  return Number(process.hrtime.bigint() / 1000n);
}

export function describe(id, { version, x, y, z, size, yaw, pitch }, data) {
  words.set([x, y, z, size, yaw, pitch, 0, crc32(data)]);
  return `${id} ${version} ${crc32(words)}`;
}

export class Log {
  #text = "";

  constructor(path) {
    this.file = openSync(path, "w");
  }

  write(line) {
    this.#text += `${line}\n`;
    if (this.#text.length > 1 << 16) this.#flush();
  }

  close() {
    this.#flush();
    closeSync(this.file);
  }

  #flush() {
    writeSync(this.file, this.#text);
    this.#text = "";
  }
}

/** Colyseus acknowledges and stores nothing, so every change is written down as accepted and kept. */
export function writeTruth(folder, world, tracks, { setUpUs, startUs, endUs }) {
  const changes = new Log(`${folder}/bots/all.changes`);
  const stored = Array.from({ length: world.columns * world.rows }, (_, n) => [`region ${n}`]);
  for (const track of tracks) {
    let last;
    for (last of statesOf(track, world.durationMs)) {
      const atUs = last.atMs === 0 ? setUpUs : startUs + 1000 * last.atMs;
      changes.write(submission(track, last, atUs));
      changes.write(`ok ${atUs} ${track.id} ${last.version} ${last.version}`);
    }
    if (!last?.size) continue;
    const [column, row] = [last.x, last.y].map((mm) => Math.floor(mm / world.regionSideMm));
    stored[row * world.columns + column].push(`owned ${describe(track.id, last, dataOf(track.id))}`);
  }
  changes.close();
  stored.forEach((lines, n) => writeFileSync(`${folder}/bots/${n}.stored`, `${lines.join("\n")}\n`));
  writeFileSync(`${folder}/run.toml`, runToml(world, startUs + 1000 * world.warmupMs, endUs));
}

function submission({ id, isAvatar }, { version, x, y, z, size, yaw, pitch }, atUs) {
  const [head, pose] = [`${atUs} ${id} ${version} ${id}`, `${x} ${y} ${z} ${size} ${yaw} ${pitch} 0`];
  if (size === 0) return `delete ${head} - - - - -`;
  if (version > 1) return `update ${head} ${pose} - -`;
  return `${isAvatar ? "login" : "create"} ${head} ${pose} 24 ${crc32(dataOf(id))} -`;
}

function runToml({ columns, rows, regionSideMm, threshold }, timedFromUs, endUs) {
  return `timed_from = ${timedFromUs}
end = ${endUs}
default_budget_bytes_per_s = 200000
clock_error_us = 0
faults = []
excuses = []
clock_offsets_us = {}

[world]
name = "colyseus"
land = { columns = ${columns}, rows = ${rows}, region_side_mm = ${regionSideMm} }
threshold = "${threshold}"
avatar_grace_ms = 30000
`;
}
