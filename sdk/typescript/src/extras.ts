// An object's data in a frame: its opaque bytes, and the extras that a mask names.

import { MalformedError } from "./errors.js";
import type { Reader } from "./reader.js";
import { readControl } from "./rights.js";
import { MAX_PROPERTIES, NO_PROPERTIES, type WorldObject } from "./world.js";

/** The mask is above the length, in the same number. */
const LENGTH_BITS = 11;
const [AVATAR, PARENT, PROPERTIES] = [0x01, 0x02, 0x04];
const [LAYER, CONTROL] = [0x08, 0x10];
const KNOWN = AVATAR | PARENT | PROPERTIES | LAYER | CONTROL;

/** All that a frame replaces together. */
export type Data = Omit<WorldObject, "id" | "version" | "place" | "sizeMm" | "rotation">;

export function readData(frame: Reader): Data {
  const head = frame.varint();
  const mask = head >>> LENGTH_BITS;
  if (mask & ~KNOWN) throw new MalformedError("an object has extras of an unknown kind");
  return {
    data: frame.bytes(head % 2 ** LENGTH_BITS),
    isAvatar: !!(mask & AVATAR),
    parent: mask & PARENT ? frame.varint() : undefined,
    properties: mask & PROPERTIES ? applied(NO_PROPERTIES, readProperties(frame)) : NO_PROPERTIES,
    ...(mask & LAYER ? { layer: frame.varint() } : {}),
    ...(mask & CONTROL ? { control: readControl(frame) } : {}),
  };
}

export function readProperties(frame: Reader): [number, Uint8Array][] {
  return Array.from({ length: frame.u8() }, () => {
    const number = frame.u8();
    if (number >= MAX_PROPERTIES) throw new MalformedError("a property has a number over 63");
    return [number, frame.bytes()];
  });
}

/** `held` with these properties set, or cleared if their value is empty. */
export function applied(held: WorldObject["properties"], changed: [number, Uint8Array][]) {
  const all = [...new Map([...held, ...changed])].filter(([, value]) => value.length > 0);
  return new Map(all.sort(([one], [other]) => one - other));
}
