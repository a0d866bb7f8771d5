// Area subscriptions. docs/reference/protocol.md has their rules.

import type { Reader } from "./reader.js";
import type { Place, World } from "./world.js";

/** A rectangle on the land, at every height, in whole millimetres. Its edges belong to it. */
export interface Area {
  readonly minX: number;
  readonly minY: number;
  readonly maxX: number;
  readonly maxY: number;
}

/** A service's view of every object in an area. Its camera takes up `id`. */
export interface Subscription {
  readonly id: number;
  /** At most one region, and an eighth of a region or 16 m around it, whichever is less. */
  readonly area: Area;
}

/** Where the camera of a subscription stands: in the middle of the region under its area. */
export function cameraPlace({ regionSideMm: side }: World, area: Area): Place {
  const middle = (min: number, max: number) =>
    Math.floor((min + max) / 2 / side) * side + Math.floor(side / 2);
  return { x: middle(area.minX, area.maxX), y: middle(area.minY, area.maxY), z: 0 };
}

export function readArea(message: Reader): Area {
  const area = { minX: 0, minY: 0, maxX: 0, maxY: 0 };
  message.fields({
    1: (field) => (area.minX = field.varint()),
    2: (field) => (area.minY = field.varint()),
    3: (field) => (area.maxX = field.varint()),
    4: (field) => (area.maxY = field.varint()),
  });
  return area;
}
