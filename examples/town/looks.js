// How each kind of thing looks: a few boxes.

import { beside, inMetres, IS_OPEN, NAME, toText } from "./town.js";

/** Stands for a colour that differs from one object to the next. */
const OWN = undefined;
const BRIGHT = [0xef6f6c, 0xf7b32b, 0x4ea5d9, 0x56b884, 0x9b7ede, 0xf28cb1];
const PALE = [0xfff0d8, 0xdcecff, 0xffdcd3, 0xb5d0f2];
const [WOOD, STONE, DARK, WATER, GOLD] = [0xb9855a, 0xf0e6d6, 0x33415c, 0x7fd0f0, 0xffc93c];

const person = (legs) => [
  [0, 0.06, -0.55, 0.1, 0.1, 0.45, legs],
  [0, -0.06, -0.55, 0.1, 0.1, 0.45, legs],
  [0, 0, -0.12, 0.14, 0.29, 0.34, OWN],
  [0, 0, 0.24, 0.16, 0.16, 0.17, 0xf2cfae],
  [0.08, 0, 0.32, 0.02, 0.13, 0.035, DARK],
];

/** Each box is `[ahead, left, bottom, length, width, height, colour]`, in parts of the size. */
const BOXES = {
  bot: person(DARK),
  player: [...person(0xffffff), [0, 0, 0.41, 0.2, 0.2, 0.05, GOLD]],
  cup: [
    [0, 0, 0, 0.7, 0.7, 0.9, 0xff4d3d],
    [0, 0, 0.9, 0.56, 0.56, 0.02, 0x4a2c1a],
    [0.58, 0, 0.2, 0.1, 0.12, 0.55, 0xffffff],
    ...[0.2, 0.65].map((bottom) => [0.45, 0, bottom, 0.2, 0.12, 0.1, 0xffffff]),
  ],
  table: [
    [0, 0, 0.45, 0.8, 0.8, 0.05, 0xffffff],
    [0, 0, 0, 0.12, 0.12, 0.45, WOOD],
  ],
  tram: [
    [0, 0, 0.02, 1, 0.38, 0.07, 0xe8453c],
    [0, 0.18, 0.09, 1, 0.02, 0.09, 0xe8453c],
    [0, -0.18, 0.09, 1, 0.02, 0.09, 0xe8453c],
    [0, 0, 0.54, 1, 0.4, 0.03, GOLD],
    ...[-0.48, 0.48].flatMap((x) => [-0.18, 0.18].map((y) => [x, y, 0.18, 0.02, 0.02, 0.36, DARK])),
  ],
  fountain: [
    [0, 0, 0, 1, 1, 0.07, STONE],
    [0, 0, 0.02, 0.9, 0.9, 0.06, WATER],
    [0, 0, 0, 0.12, 0.12, 0.45, STONE],
    [0, 0, 0.45, 0.35, 0.35, 0.04, WATER],
  ],
  tree: [
    [0, 0, 0, 0.08, 0.08, 0.4, WOOD],
    [0, 0, 0.35, 0.55, 0.55, 0.4, 0x4f9d5d],
    [0, 0, 0.75, 0.33, 0.33, 0.25, 0x6dba6f],
  ],
  tower: [
    [0, 0, 0, 0.2, 0.2, 0.72, OWN],
    [0, 0, 0.72, 0.13, 0.13, 0.2, OWN],
    [0, 0, 0.92, 0.02, 0.02, 0.08, 0xef6f6c],
  ],
  wall: [[0, 0, 0, 1.1, 0.1, 0.3, STONE]],
  door: [
    [0, 0, 0, 0.84, 0.05, 0.7, 0x8e6be0],
    [0.47, 0, 0, 0.12, 0.14, 0.7, STONE],
    [-0.47, 0, 0, 0.12, 0.14, 0.7, STONE],
    [0, 0, 0.7, 1.15, 0.16, 0.1, STONE],
  ],
  statue: [
    [0, 0, 0, 0.4, 0.4, 0.25, DARK],
    [0, 0, 0.25, 0.14, 0.14, 0.4, GOLD],
    [0, 0, 0.65, 0.35, 0.35, 0.35, GOLD],
  ],
  shop: [
    [0, 0, 0, 1, 0.5, 0.33, WOOD],
    [0, 0, 0.9, 1.1, 0.7, 0.06, 0xef6f6c],
    ...[-0.47, 0.47].map((x) => [x, 0, 0.33, 0.04, 0.04, 0.57, DARK]),
  ],
  hat: [
    [0, 0, 0, 1, 1, 0.08, DARK],
    [0, 0, 0.08, 0.55, 0.55, 0.7, DARK],
  ],
  // Anything that the town didn't make, such as the bots' props.
  crate: [[0, 0, 0, 0.58, 0.58, 0.58, OWN]],
};
const OPEN_DOOR = BOXES.door.slice(1);

/** Objects are never altered, so the answer for one can be kept. */
const kinds = new WeakMap();

export function kindOf(object) {
  if (object.isAvatar) return object.properties.has(NAME) ? "player" : "bot";
  if (!kinds.has(object)) kinds.set(object, toText(object.data));
  return Object.hasOwn(BOXES, kinds.get(object)) ? kinds.get(object) : "crate";
}

/** A thing, and then each garment that it wears, as a thing to draw. */
export function withOutfit(thing) {
  const garments = [...(thing.object.outfit?.values() ?? [])].map((garment) => {
    const pose = inMetres({ ...garment, place: garment.offset });
    const [kind, yaw] = [kindOf(garment), thing.yaw + pose.yaw];
    return { ...thing, ...beside(thing, pose), size: pose.size, yaw, kind };
  });
  return [thing, ...garments];
}

export function boxesOf({ kind, object }) {
  return kind === "door" && object.properties.has(IS_OPEN) ? OPEN_DOOR : BOXES[kind];
}

export function ownColour({ object }) {
  const colours = object.isAvatar ? BRIGHT : PALE;
  return colours[object.id % colours.length];
}
