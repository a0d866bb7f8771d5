// A bot script (docs/testing/scripts.md), and the changes that it asks for.

import { readFileSync } from "node:fs";

export function readWorld(folder) {
  const text = readFileSync(`${folder}/world.toml`, "utf8");
  const value = (key) => text.match(new RegExp(`^${key}\\s*=\\s*([^#\\n]+)`, "m"))[1].trim();
  const [columns, rows] = JSON.parse(value("regions"));
  return {
    columns,
    rows,
    regionSideMm: 1000 * value("region_side_m"),
    threshold: value("threshold"),
    warmupMs: Number(value("warmup_ms")),
    durationMs: Number(value("duration_ms")),
  };
}

export function readTracks(folder) {
  const tracks = [];
  for (const line of readFileSync(`${folder}/moves.csv`, "utf8").trim().split("\n").slice(1)) {
    const [id, kind, step, ...numbers] = line.split(",");
    const [atMs, x, y, z, size, hz] = numbers.map(Number);
    if (step === "spawn") tracks.push({ id: Number(id), isAvatar: kind === "avatar", keys: [] });
    tracks.at(-1).keys.push({ step, atMs, x, y, z, size, hz });
  }
  return tracks;
}

/** Each version of a track up to `endMs`. A size of 0 is its deletion. */
export function* statesOf({ keys }, endMs) {
  let [from, version, rotation] = [keys[0], 0, { yaw: 0, pitch: 0 }];
  for (const to of keys) {
    rotation = facing(rotation, from, to);
    const count = changeCount(from, to);
    for (let done = 1; done <= count; done++) {
      const part = (key) => from[key] + Math.floor(((to[key] - from[key]) * done) / count);
      const [atMs, x, y, z] = [part("atMs"), part("x"), part("y"), part("z")];
      if (atMs > endMs) return;
      const size = to.step === "leave" ? 0 : part("size");
      yield { atMs, version: ++version, x, y, z, size, yaw: rotation.yaw, pitch: rotation.pitch };
    }
    from = to;
  }
}

/** The 24 bytes that an object is created with. */
export function dataOf(id) {
  return String(id).padStart(24, "0");
}

/** The rule: for a size, the greatest squared distance from which it is visible. */
export function sightUnder(threshold) {
  const numerator = BigInt(threshold.replace(".", ""));
  const denominator = 10n ** BigInt(threshold.split(".")[1]?.length ?? 0);
  return (size) => Number(((BigInt(size) * denominator) ** 2n - 1n) / numerator ** 2n);
}

function changeCount(from, to) {
  if (to.step !== "glide") return 1;
  if (["x", "y", "z", "size"].every((key) => from[key] === to[key])) return 0;
  return Math.max(1, Math.floor(((to.atMs - from.atMs) * to.hz) / 1000));
}

function facing(before, from, to) {
  const [dx, dy, dz] = [to.x - from.x, to.y - from.y, to.z - from.z];
  const angle = (radians) => Math.round((radians / (2 * Math.PI)) * 65536) & 0xffff;
  const run = Math.hypot(dx, dy);
  if (run === 0 && dz === 0) return before;
  return { yaw: run > 0 ? angle(Math.atan2(dy, dx)) : before.yaw, pitch: angle(Math.atan2(dz, run)) };
}
