// An object's data in a frame: its opaque bytes, and the extras that a mask names.

import { MalformedError } from "./errors.js";
import { MAX_GARMENTS, readGarment } from "./outfits.js";
import { Reader } from "./reader.js";
import { readControl } from "./rights.js";
import { MAX_PROPERTIES, NO_PROPERTIES, type WorldObject } from "./world.js";

/** The mask is above the length, in the same number. */
const LENGTH_BITS = 11;
const [AVATAR, PARENT, PROPERTIES] = [0x01, 0x02, 0x04];
const [LAYER, CONTROL] = [0x08, 0x10];
const KNOWN = AVATAR | PARENT | PROPERTIES | LAYER | CONTROL;
/** An avatar's values have higher numbers than its properties: its garments, and then this. */
const UNACKNOWLEDGED_MOVE = 127;

/** All that a frame replaces together. */
export type Data = Omit<WorldObject, "id" | "version" | "place" | "sizeMm" | "rotation">;

export function readData(frame: Reader): Data {
  const head = frame.varint();
  return readDataAfter(frame, head % 2 ** LENGTH_BITS, head >>> LENGTH_BITS);
}

/** Reads what follows the length and the mask. */
export function readDataAfter(frame: Reader, length: number, mask: number): Data {
  if (mask > KNOWN) throw new MalformedError("an object has extras of an unknown kind");
  const plain = {
    data: frame.bytes(length),
    isAvatar: !!(mask & AVATAR),
    parent: mask & PARENT ? frame.varint() : undefined,
    properties: NO_PROPERTIES,
  };
  if (mask < PROPERTIES) return plain;
  return {
    ...(mask & PROPERTIES ? applied(plain, readValues(frame)) : plain),
    ...(mask & LAYER ? { layer: frame.varint() } : {}),
    ...(mask & CONTROL ? { control: readControl(frame) } : {}),
  };
}

/** Numbered values, of which an empty one clears what is there. */
export function readValues(frame: Reader): [number, Uint8Array][] {
  return Array.from({ length: frame.u8() }, () => [frame.u8(), frame.bytes()]);
}

/** `held` with these values set or cleared. */
export function applied(held: Data, changed: [number, Uint8Array][]): Data {
  const [properties, outfit] = [new Map(held.properties), new Map(held.outfit)];
  let { unacknowledgedMove } = held;
  for (const [number, value] of changed) {
    const [slot, reader] = [number - MAX_PROPERTIES, value.length > 0 && new Reader(value)];
    if (slot < 0) put(properties, number, reader && value);
    else if (slot < MAX_GARMENTS) put(outfit, slot, reader && readGarment(reader));
    else if (number === UNACKNOWLEDGED_MOVE)
      unacknowledgedMove = reader ? reader.varint() : undefined;
    else throw new MalformedError("a value has an unknown number");
  }
  const worn = outfit.size > 0 ? sorted(outfit) : undefined;
  return { ...held, properties: sorted(properties), outfit: worn, unacknowledgedMove };
}

function put<T>(values: Map<number, T>, number: number, value: T | false): void {
  if (value === false) values.delete(number);
  else values.set(number, value);
}

function sorted<T>(values: Map<number, T>): Map<number, T> {
  return new Map([...values].sort(([one], [other]) => one - other));
}
