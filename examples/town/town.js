// What players and the service agree on. Meridian knows none of it: to the servers an object is a
// place, a size and some bytes. Lengths are metres here, and millimetres in the SDK.

/** The numbers of properties. An object's `data` holds its kind, such as "cup". */
export const [NAME, IS_OPEN] = [0, 1];
export const GARDEN_LAYER = 7;

export const START = { x: 250, y: 196 };
/** The trams go round the point where four regions meet. */
export const TRACK = { x: 256, y: 256, radius: 26 };
/** The private garden is a square with a door in its south wall. */
export const GARDEN = { x: 238, y: 220, reach: 6 };
export const DOORWAY = { x: GARDEN.x, y: GARDEN.y - GARDEN.reach };
/** The shop sells hats, and lets the plot. A player calls the service with one of these words. */
export const SHOP = { x: 261, y: 204 };
export const [HAT, LEASE] = ["hat", "lease"];
export const PRICES = { [HAT]: 30, [LEASE]: 50 };
export const PLOT = { x: 264, y: 218, reach: 6 };
/** The slot of an outfit that has the hat. */
export const HEAD = 0;

/** @typedef {{ x: number, y: number, z?: number }} Spot */

const TURN = 65_536;
/** @param {Spot} spot */
export const toPlace = ({ x, y, z = 0 }) => ({ x: x * 1000, y: y * 1000, z: z * 1000 });
/** @param {number} yaw */
export const toRotation = (yaw) => ({ yaw: (yaw / (2 * Math.PI)) * TURN, pitch: 0, roll: 0 });

/** One of the SDK's poses, in metres and radians. @param {import("../../sdk/typescript/dist/index.js").Pose} pose */
export function inMetres({ place: { x, y, z }, sizeMm, rotation }) {
  const yaw = (rotation.yaw / TURN) * 2 * Math.PI;
  return { x: x / 1000, y: y / 1000, z: z / 1000, size: sizeMm / 1000, yaw };
}

/** The spot that is so far ahead of a pose, to its left, and above it. @param {Spot & { yaw: number }} pose @param {Spot} offset */
export function beside({ x, y, z = 0, yaw }, offset) {
  const [cos, sin] = [Math.cos(yaw), Math.sin(yaw)];
  return {
    x: x + offset.x * cos - offset.y * sin,
    y: y + offset.x * sin + offset.y * cos,
    z: z + (offset.z ?? 0),
  };
}

/** @param {Spot} a @param {Spot} b */
export const distance = (a, b) => Math.hypot(a.x - b.x, a.y - b.y);
/** @param {Spot} spot */
export const isInGarden = ({ x, y }) =>
  Math.max(Math.abs(x - GARDEN.x), Math.abs(y - GARDEN.y)) < GARDEN.reach;

const [encoder, decoder] = [new TextEncoder(), new TextDecoder()];
/** @param {string} text */
export const toBytes = (text) => encoder.encode(text);
/** @param {Uint8Array | undefined} bytes */
export const toText = (bytes) => decoder.decode(bytes);
