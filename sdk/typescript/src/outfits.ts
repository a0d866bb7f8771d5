// What an avatar wears: its types, and how it is read.

import { type Reader, signed } from "./reader.js";
import type { Place, Rotation } from "./world.js";

/** One thing that an avatar wears. It is seen whenever its wearer is. */
export interface Garment {
  /** Ahead of the avatar, to its left, and above it, within 5 m. */
  readonly offset: Place;
  /** Relative to the avatar's. */
  readonly rotation: Rotation;
  /** From 1 mm to 5 m. */
  readonly sizeMm: number;
  /** Bytes that mean something only to the game. One outfit has at most 2,048. */
  readonly data: Uint8Array;
}

/** A garment to put on. */
export type NewGarment = Partial<Garment> & Pick<Garment, "sizeMm">;

/** Garments to put on, by slot, from 0 to 39. `null` takes one off. */
export type OutfitPatch =
  { readonly [slot: number]: NewGarment | null } | ReadonlyMap<number, NewGarment | null>;

export const MAX_GARMENTS = 40;
export const MAX_OUTFIT_BYTES = 2048;

/** A garment, as a frame carries it. */
export function readGarment(value: Reader): Garment {
  const along = () => signed(value.varint());
  return {
    sizeMm: value.varint(),
    offset: { x: along(), y: along(), z: along() },
    rotation: { yaw: value.varint(), pitch: value.varint(), roll: value.varint() },
    data: value.rest().slice(),
  };
}

/** A garment and its slot, as a read or a scan carries them. */
export function readGarmentMessage(message: Reader): [number, Garment] {
  const offset = { x: 0, y: 0, z: 0 };
  const rotation = { yaw: 0, pitch: 0, roll: 0 };
  let [slot, sizeMm, data]: [number, number, Uint8Array] = [0, 0, new Uint8Array()];
  message.fields({
    1: (field) => (slot = field.varint()),
    2: (field) => Object.assign(offset, readOffset(field)),
    3: (field) => Object.assign(rotation, readRotation(field)),
    4: (field) => (sizeMm = field.varint()),
    5: (field) => (data = field.bytes()),
  });
  return [slot, { offset, rotation, sizeMm, data }];
}

export function readOffset(message: Reader): Place {
  const [x, y, z] = readTriple(message);
  return { x: signed(x), y: signed(y), z: signed(z) };
}

export function readRotation(message: Reader): Rotation {
  const [yaw, pitch, roll] = readTriple(message);
  return { yaw, pitch, roll };
}

function readTriple(message: Reader): [number, number, number] {
  const triple: [number, number, number] = [0, 0, 0];
  const into = (at: 0 | 1 | 2) => (field: Reader) => (triple[at] = field.varint());
  message.fields({ 1: into(0), 2: into(1), 3: into(2) });
  return triple;
}
