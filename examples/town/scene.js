// Draws things in 3D. It draws all that it is given: there is no draw distance.

import { boxesOf, ownColour, withOutfit } from "./looks.js";
import { Painter } from "./painter.js";
import { beside, GARDEN, PLOT, START, TRACK } from "./town.js";

/** A little over the heads of a crowd. */
const EYES_ABOVE_MIDDLE = 1.2;

export class Scene {
  #painter;

  constructor(canvas, world) {
    this.#painter = new Painter(canvas, ground(world));
  }

  draw(things, pose, pitch) {
    const boxes = [];
    for (const thing of things.flatMap(withOutfit)) {
      const { size, yaw } = thing;
      for (const [ahead, left, bottom, length, width, height, fixed] of boxesOf(thing)) {
        const offset = { x: ahead * size, y: left * size, z: (bottom + height / 2) * size };
        const { x, y, z } = beside(thing, offset);
        const colour = fixed ?? ownColour(thing);
        boxes.push({
          x,
          y,
          z,
          yaw,
          length: length * size,
          width: width * size,
          height: height * size,
          colour,
        });
      }
    }
    this.#painter.paint(boxes, { ...pose, z: pose.z + EYES_ABOVE_MIDDLE, pitch });
  }

  /** Where a point is on the screen, in pixels, unless it is out of the picture. */
  pixelOf(point) {
    return this.#painter.pixelOf(point);
  }
}

/** Grass, paving, the trams' track, and a blue line on each border between regions. */
function ground({ columns, rows, regionSideMm }) {
  const side = regionSideMm / 1000;
  const [width, depth] = [columns * side, rows * side];
  const sheet = (length, width) => ({ length, width });
  const ring = (inner, outer) => ({ length: 2 * outer, width: 2 * outer, hole: inner / outer });
  const borders = (count) => Array.from({ length: count + 1 }, (_, index) => index * side);
  const sheets = [
    [sheet(8000, 8000), 0xa9c79b, width / 2, depth / 2],
    [sheet(width, depth), 0x93c97c, width / 2, depth / 2],
    [sheet(9, 150), 0xe6d9c0, START.x, START.y + 60],
    [sheet(2 * GARDEN.reach, 2 * GARDEN.reach), 0xcbbaf2, GARDEN.x, GARDEN.y],
    [sheet(2 * PLOT.reach, 2 * PLOT.reach), 0xc9a27a, PLOT.x, PLOT.y],
    [ring(0, TRACK.radius + 5), 0xe6d9c0, TRACK.x, TRACK.y],
    [ring(TRACK.radius - 1.6, TRACK.radius + 1.6), 0x9aa3b2, TRACK.x, TRACK.y],
    ...borders(columns).map((x) => [sheet(0.5, depth), 0x2f80ed, x, depth / 2]),
    ...borders(rows).map((y) => [sheet(width, 0.5), 0x2f80ed, width / 2, y]),
  ];
  return sheets.map(([shape, colour, x, y]) => ({
    ...shape,
    x,
    y,
    z: 0,
    yaw: 0,
    height: 0,
    colour,
  }));
}
