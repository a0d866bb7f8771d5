// The objects on the map. They stay in the typed arrays that they came in, and each glides from
// where it was.

import { Raster } from "./raster.js";

/** @import { Point } from "./answers.js" */
/** @import { Camera } from "./camera.js" */

/** A row is an id as a float of two words, and then these. Rows are in order of id. */
export const [X, Y, SIZE, IS_VIEWER, ROW] = [2, 3, 4, 5, 6];
/** A longer move is a teleport, and is shown at once. */
const MAX_GLIDE_MM = 100_000;
const MAX_GLIDE_MS = 1000;
const PICK_PX = 12;

/** More dots than this are drawn smaller, and at one pixel to the point however fine the screen. */
const CROWD = 20_000;
const [GREY, WHITE] = ["#99a8c4", "#f2f6ff"];

/** The dots of one server, or of the walker's set. */
class Layer {
  ids = new Float64Array();
  rows = new Int32Array();
  /** For each dot, where its glide began, from where it ends. */
  trails = new Float32Array();
  /** How many objects there were to choose from. */
  offered = 0;
  loadedAt = -Infinity;
  glideMs = 1;

  /** @param {string} colour Its viewers'. */
  constructor(colour) {
    this.colour = colour;
  }

  get length() {
    return this.rows.length / ROW;
  }

  /** @param {Float64Array<ArrayBuffer>} ids The rows, seen as floats. */
  load(ids) {
    const [now, rows] = [
      performance.now(),
      new Int32Array(ids.buffer, ids.byteOffset, ids.length * 2),
    ];
    const [trails, remaining] = [new Float32Array(rows.length / 3), this.remaining(now)];
    for (let dot = 0, old = 0; dot < rows.length / ROW; dot++) {
      const id = ids[dot * 3] ?? 0;
      while (this.idOf(old) < id) old++;
      if (this.idOf(old) !== id) continue;
      const { x, y } = this.placeOf(old, remaining);
      const [dx, dy] = [x - (rows[dot * ROW + X] ?? 0), y - (rows[dot * ROW + Y] ?? 0)];
      if (Math.abs(dx) + Math.abs(dy) > MAX_GLIDE_MM) continue;
      trails[dot * 2] = dx;
      trails[dot * 2 + 1] = dy;
    }
    const glideMs = Math.min(Math.max(1.2 * (now - this.loadedAt), 1), MAX_GLIDE_MS);
    Object.assign(this, { ids, rows, trails, glideMs, loadedAt: now });
  }

  /** The share of the glide that is still to come. @param {number} now */
  remaining(now) {
    return Math.min(Math.max(1 - (now - this.loadedAt) / this.glideMs, 0), 1);
  }

  /** @param {number} dot */
  idOf(dot) {
    return this.ids[dot * 3] ?? Infinity;
  }

  /** @param {number} dot @param {number} remaining */
  placeOf(dot, remaining) {
    return {
      x: (this.rows[dot * ROW + X] ?? 0) + (this.trails[dot * 2] ?? 0) * remaining,
      y: (this.rows[dot * ROW + Y] ?? 0) + (this.trails[dot * 2 + 1] ?? 0) * remaining,
    };
  }

  /**
   * @param {Raster} raster @param {number} now
   * @param {import("./raster.js").Ink & { kind: number }} ink Kind 1 is viewers, and 0 the rest.
   */
  draw(raster, now, ink) {
    const { rows, trails, length } = this;
    const remaining = this.remaining(now);
    raster.dip(ink);
    for (let dot = 0; dot < length; dot++) {
      if (rows[dot * ROW + IS_VIEWER] !== ink.kind) continue;
      const x = (rows[dot * ROW + X] ?? 0) + (trails[dot * 2] ?? 0) * remaining;
      const y = (rows[dot * ROW + Y] ?? 0) + (trails[dot * 2 + 1] ?? 0) * remaining;
      raster.dot(x, y, rows[dot * ROW + SIZE] ?? 0);
    }
  }

  /** @param {number} id */
  find(id) {
    let [low, high] = [0, this.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (this.idOf(middle) < id) low = middle + 1;
      else high = middle;
    }
    return this.idOf(low) === id ? low : undefined;
  }
}

export class Dots {
  /** By server. While the walker's set is there too, the rest are dimmed. */
  layers = /** @type {Map<number | "set", Layer>} */ (new Map());
  #raster;

  /** @param {CanvasRenderingContext2D} pen */
  constructor(pen) {
    this.#raster = new Raster(pen);
  }

  /**
   * @param {number | "set"} source @param {string} colour
   * @param {Float64Array<ArrayBuffer>} answer How many objects there were, and then the rows.
   */
  load(source, colour, answer) {
    const layer = this.layers.get(source) ?? new Layer(colour);
    this.layers.set(source, layer);
    layer.offered = answer[0] ?? 0;
    layer.load(answer.subarray(1));
  }

  /** The servers' layers. */
  get mirrored() {
    return [...this.layers].flatMap(([source, layer]) => (source === "set" ? [] : layer));
  }

  /** Where an object is drawn, if it is. @param {number} id @param {number} now */
  placeOf(id, now) {
    for (const layer of [this.layers.get("set"), ...this.layers.values()]) {
      const dot = layer?.find(id);
      if (dot !== undefined) return layer?.placeOf(dot, layer.remaining(now));
    }
  }

  /** The id under the pointer. @param {Point} at @param {Camera} camera @param {boolean} wantsViewer */
  pick(at, camera, wantsViewer) {
    let [best, bestMm] = [0, Infinity];
    for (const layer of this.layers.values()) {
      const remaining = layer.remaining(performance.now());
      for (let dot = 0; dot < layer.length; dot++) {
        if (wantsViewer && !layer.rows[dot * ROW + IS_VIEWER]) continue;
        const { x, y } = layer.placeOf(dot, remaining);
        const awayMm = Math.hypot(x - at.x, y - at.y);
        const reachMm = Math.max(PICK_PX / camera.pxPerMm, (layer.rows[dot * ROW + SIZE] ?? 0) / 2);
        if (awayMm < Math.min(reachMm, bestMm)) [best, bestMm] = [layer.idOf(dot), awayMm];
      }
    }
    return best;
  }

  /** @param {Camera} camera @param {number} now */
  draw(camera, now) {
    const [raster, mirrored, set] = [this.#raster, this.mirrored, this.layers.get("set")];
    const isCrowded = mirrored.reduce((sum, layer) => sum + layer.length, 0) > CROWD;
    raster.begin(camera, isCrowded ? 1 : devicePixelRatio);
    const objects = {
      kind: 0,
      colour: GREY,
      opacity: set ? 0.35 : 0.7,
      leastPx: isCrowded ? 0 : 0.9,
    };
    for (const layer of mirrored) layer.draw(raster, now, objects);
    for (const layer of mirrored) {
      layer.draw(raster, now, {
        kind: 1,
        colour: layer.colour,
        opacity: set ? 0.8 : 1,
        leastPx: isCrowded ? 1 : 1.8,
      });
    }
    set?.draw(raster, now, { kind: 0, colour: WHITE, opacity: 1, leastPx: isCrowded ? 0.8 : 1.4 });
    raster.finish();
  }
}
