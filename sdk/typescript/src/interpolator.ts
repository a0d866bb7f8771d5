import { Cadence, CADENCE_NUMBERS } from "./cadence.js";
import type { Client } from "./client.js";
import { type Hanging, worldPose } from "./transform.js";
import { turned } from "./turning.js";
import type { Place, Pose, WorldObject } from "./world.js";

// A row has the seven numbers of the pose that a glide began at, and then its cadence.
const CADENCE = 8;
const ROW = CADENCE + CADENCE_NUMBERS;

export interface InterpolatorOptions {
  /** A move longer than this is a teleport, and is shown at once. 50 m by default. */
  teleportMm?: number;
  /** The longest glide. Distant objects in a crowd are updated about this often. 1 s by default. */
  longestGlideMs?: number;
  /** The clock, in milliseconds. `performance.now` by default. */
  now?(): number;
}

interface Glide {
  to: WorldObject;
  /** Whether it is shown at once. */
  isJump: boolean;
  /** Where its row of the table begins. */
  readonly at: number;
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
  #table = new Float64Array(ROW);
  #freeRows: number[] = [];
  readonly #cadence = new Cadence();
  #options: Required<InterpolatorOptions>;
  #removers: (() => void)[];

  constructor(client: Pick<Client, "on" | "objects">, options: InterpolatorOptions = {}) {
    const { teleportMm = 50_000, longestGlideMs = 1000, now = () => performance.now() } = options;
    this.#options = { teleportMm, longestGlideMs, now };
    for (const object of client.objects.values()) this.#aim(object);
    this.#removers = [
      client.on("enter", (object) => this.#aim(object)),
      client.on("update", (object) => this.#aim(object)),
      client.on("leave", ({ id }) => this.#forget(id)),
    ];
  }

  /** Where in the world to draw an object now, if it is in the set. The numbers may be fractions. */
  poseOf(id: number, now = this.#options.now()): Pose | undefined {
    const own = this.#glides.get(id);
    if (own && !own.to.parent) return this.#poseAt(own, now);
    return worldPose(id, (id) => {
      const glide = this.#glides.get(id);
      return glide && this.#poseAt(glide, now);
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
      const glide = { to, isJump: true, at: this.#takeRow() };
      this.#glides.set(to.id, glide);
      return this.#cadenceOf(glide).start(began);
    }
    const { place, sizeMm, rotation } = this.#poseAt(last, began);
    const table = this.#table;
    const { at } = last;
    table[at] = place.x;
    table[at + 1] = place.y;
    table[at + 2] = place.z;
    table[at + 3] = sizeMm;
    table[at + 4] = rotation.yaw;
    table[at + 5] = rotation.pitch;
    table[at + 6] = rotation.roll;
    this.#cadenceOf(last).glide(began, Math.max(to.version - last.to.version, 1), longestGlideMs);
    last.isJump = last.to.parent !== to.parent || distanceMm(last.to, to) > teleportMm;
    last.to = to;
  }

  #forget(id: number): void {
    const glide = this.#glides.get(id);
    if (glide) this.#freeRows.push(glide.at);
    this.#glides.delete(id);
  }

  #takeRow(): number {
    const at = this.#freeRows.pop() ?? this.#glides.size * ROW;
    if (at === this.#table.length) {
      const table = new Float64Array(2 * at);
      table.set(this.#table);
      this.#table = table;
    }
    return at;
  }

  #cadenceOf({ at }: Glide): Cadence {
    return this.#cadence.seek(this.#table, at + CADENCE);
  }

  #poseAt(glide: Glide, now: number): Hanging {
    const { to, at } = glide;
    const part = glide.isJump ? 1 : this.#cadenceOf(glide).partAt(now);
    if (part === 1) return to;
    const table = this.#table;
    const mix = (index: number, end: number) =>
      table[at + index]! + (end - table[at + index]!) * part;
    // As a literal it would share its shape with every object's place, and V8 would then allocate
    // all those whole numbers apart, as it must these fractions.
    const place: Partial<Record<keyof Place, number>> = {};
    place.x = mix(0, to.place.x);
    place.y = mix(1, to.place.y);
    place.z = mix(2, to.place.z);
    const rotation = turned(table[at + 4]!, table[at + 5]!, table[at + 6]!, to.rotation, part);
    const pose = { place, sizeMm: mix(3, to.sizeMm), rotation } as Pose;
    return to.parent ? Object.assign(pose, { parent: to.parent }) : pose;
  }
}

function distanceMm({ place: a }: Pose, { place: b }: Pose): number {
  return Math.sqrt((a.x - b.x) ** 2 + (a.y - b.y) ** 2 + (a.z - b.z) ** 2);
}
