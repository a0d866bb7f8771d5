import { Cadence } from "./cadence.js";
import type { Client } from "./client.js";
import { type Hanging, worldPose } from "./transform.js";
import type { Pose, WorldObject } from "./world.js";

const TURN = 65_536;

export interface InterpolatorOptions {
  /** A move longer than this is a teleport, and is shown at once. 50 m by default. */
  teleportMm?: number;
  /** The longest glide. Distant objects in a crowd are updated about this often. 1 s by default. */
  longestGlideMs?: number;
  /** The clock, in milliseconds. `performance.now` by default. */
  now?(): number;
}

interface Glide {
  from: Pose;
  to: WorldObject;
  began: number;
  durationMs: number;
  cadence: Cadence;
}

/**
 * Turns ten updates a second into smooth motion.
 *
 * Each object glides from where it is being drawn to its newest pose, at the pace at which its
 * versions come. So it trails by about one update, and never overshoots through a wall. An attached object
 * glides relative to its parent, and is drawn on that wherever that is being drawn.
 */
export class Interpolator {
  #glides = new Map<number, Glide>();
  #options: Required<InterpolatorOptions>;
  #removers: (() => void)[];

  constructor(client: Pick<Client, "on" | "objects">, options: InterpolatorOptions = {}) {
    const defaults = { teleportMm: 50_000, longestGlideMs: 1000, now: () => performance.now() };
    this.#options = { ...defaults, ...options };
    for (const object of client.objects.values()) this.#aim(object);
    this.#removers = [
      client.on("enter", (object) => this.#aim(object)),
      client.on("update", (object) => this.#aim(object)),
      client.on("leave", ({ id }) => this.#glides.delete(id)),
    ];
  }

  /** Where in the world to draw an object now, if it is in the set. The numbers may be fractions. */
  poseOf(id: number, now = this.#options.now()): Pose | undefined {
    const own = this.#glides.get(id);
    if (own && !own.to.parent) return poseAt(own, now);
    return worldPose(id, (id) => {
      const glide = this.#glides.get(id);
      return glide && poseAt(glide, now);
    });
  }

  /** Stops listening to the client. */
  close(): void {
    for (const remove of this.#removers) remove();
    this.#glides.clear();
  }

  #aim(to: WorldObject): void {
    const { teleportMm, longestGlideMs } = this.#options;
    const began = this.#options.now();
    const last = this.#glides.get(to.id);
    if (!last) {
      this.#glides.set(to.id, { from: to, to, began, durationMs: 0, cadence: new Cadence(began) });
      return;
    }
    const isNear = last.to.parent === to.parent && distanceMm(last.to, to) <= teleportMm;
    const versions = Math.max(to.version - last.to.version, 1);
    last.from = isNear ? poseAt(last, began) : to;
    last.to = to;
    last.began = began;
    last.durationMs = last.cadence.glideMs(began, versions, longestGlideMs);
  }
}

function distanceMm({ place: a }: Pose, { place: b }: Pose): number {
  return Math.hypot(a.x - b.x, a.y - b.y, a.z - b.z);
}

function poseAt({ from, to, began, durationMs }: Glide, now: number): Hanging {
  const part = Math.max((now - began) / durationMs, 0);
  if (part >= 1 || from === to) return to;
  const mix = (a: number, b: number) => a + (b - a) * part;
  // An angle goes the short way round.
  const turn = (a: number, b: number) => wrap(mix(a, a + wrap(b - a + TURN / 2) - TURN / 2));
  const [here, there, faced, faces] = [from.place, to.place, from.rotation, to.rotation];
  const pose = {
    place: { x: mix(here.x, there.x), y: mix(here.y, there.y), z: mix(here.z, there.z) },
    sizeMm: mix(from.sizeMm, to.sizeMm),
    rotation: {
      yaw: turn(faced.yaw, faces.yaw),
      pitch: turn(faced.pitch, faces.pitch),
      roll: turn(faced.roll, faces.roll),
    },
  };
  return to.parent ? Object.assign(pose, { parent: to.parent }) : pose;
}

function wrap(angle: number): number {
  // The remainder of a fraction is many times slower than this.
  return angle - Math.floor(angle / TURN) * TURN;
}
