// What is saved for an avatar that is logged out.

import { type Garment, readGarmentMessage } from "./outfits.js";
import { readPrivateProperties, readProperty } from "./properties.js";
import type { Reader } from "./reader.js";
import { readMovement, readReserved } from "./rules.js";
import type { WorldObject } from "./world.js";

/** An avatar for which nothing is saved. It lacks its id. */
export function nothingSaved(): WorldObject {
  return {
    id: 0,
    version: 0,
    place: { x: 0, y: 0, z: 0 },
    sizeMm: 0,
    rotation: { yaw: 0, pitch: 0, roll: 0 },
    data: new Uint8Array(),
    isAvatar: true,
    properties: new Map(),
  };
}

/** What one of a reading's rules says of its avatar. */
export function readSaved(rule: Reader): Partial<WorldObject> {
  let saved: Partial<WorldObject> = {};
  rule.fields({
    3: (field) => (saved = readSavedAvatar(field)),
    4: (field) => (saved = { privateProperties: readPrivateProperties(field).properties }),
    5: (field) => field.fields({ 2: (field) => (saved = { layer: field.varint() }) }),
  });
  return saved;
}

function readSavedAvatar(message: Reader): Partial<WorldObject> {
  const [properties, outfit] = [new Map<number, Uint8Array>(), new Map<number, Garment>()];
  const saved = { place: { x: 0, y: 0, z: 0 }, properties };
  message.fields({
    2: (field) => Object.assign(saved, { reserved: readReserved(field) }),
    3: (field) => Object.assign(saved, { movement: readMovement(field) }),
    4: (field) =>
      field.fields({
        1: (field) => (saved.place.x = field.varint()),
        2: (field) => (saved.place.y = field.varint()),
        3: (field) => (saved.place.z = field.varint()),
      }),
    5: (field) => Object.assign(saved, { sizeMm: field.varint() }),
    6: (field) => Object.assign(saved, { data: field.bytes() }),
    // A saved value may only stand for clearing what the next login names.
    7: (field) => {
      const [number, value] = readProperty(field);
      if (value.length > 0) properties.set(number, value);
    },
    8: (field) => {
      const [slot, garment] = readGarmentMessage(field);
      if (garment.sizeMm > 0) outfit.set(slot, garment);
    },
  });
  return outfit.size > 0 ? { ...saved, outfit } : saved;
}
