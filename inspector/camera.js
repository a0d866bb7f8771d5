// Which part of the land is on the screen, and the gestures that change that. North is up.

/** @import { Point, World } from "./answers.js" */

const MAX_PX_PER_MM = 0.1;
/** A press that moves no further than this is a click. */
const CLICK_PX = 4;

export class Camera {
  /** The place in the middle of the screen. */
  x = 0;
  y = 0;
  pxPerMm = 1;
  widthPx = 1;
  heightPx = 1;

  /**
   * @param {HTMLElement} surface @param {World["land"]} land
   * @param {(at: Point, event: PointerEvent) => void} onClick
   */
  constructor(surface, land, onClick) {
    this.land = { x: land.columns * land.region_side_mm, y: land.rows * land.region_side_mm };
    const measure = () =>
      ([this.widthPx, this.heightPx] = [surface.clientWidth, surface.clientHeight]);
    new ResizeObserver(measure).observe(surface);
    measure();
    this.fit();

    let draggedPx = 0;
    surface.onpointerdown = (event) => {
      draggedPx = 0;
      surface.setPointerCapture(event.pointerId);
    };
    surface.onpointermove = ({ pointerId, movementX, movementY }) => {
      if (!surface.hasPointerCapture(pointerId)) return;
      draggedPx += Math.hypot(movementX, movementY);
      this.centre({ x: this.x - movementX / this.pxPerMm, y: this.y + movementY / this.pxPerMm });
    };
    surface.onpointerup = (event) => {
      if (draggedPx <= CLICK_PX) onClick(this.placeAt(event.offsetX, event.offsetY), event);
    };
    surface.onwheel = (event) => {
      event.preventDefault();
      this.zoom(Math.exp(-event.deltaY / 400), this.placeAt(event.offsetX, event.offsetY));
    };
  }

  fit() {
    this.pxPerMm = this.#fitted();
    this.centre({ x: this.land.x / 2, y: this.land.y / 2 });
  }

  /** @param {Point} place */
  centre(place) {
    Object.assign(this, this.onLand(place));
  }

  /** @param {number} factor @param {Point} still The place that stays where it is on the screen. */
  zoom(factor, still = this) {
    const pxPerMm = Math.min(Math.max(this.pxPerMm * factor, this.#fitted() / 8), MAX_PX_PER_MM);
    const ratio = this.pxPerMm / pxPerMm;
    this.pxPerMm = pxPerMm;
    this.centre({
      x: still.x + (this.x - still.x) * ratio,
      y: still.y + (this.y - still.y) * ratio,
    });
  }

  /** The nearest place that is on the land. @param {Point} place */
  onLand({ x, y }) {
    const { land } = this;
    return { x: Math.min(Math.max(x, 0), land.x - 1), y: Math.min(Math.max(y, 0), land.y - 1) };
  }

  /** @param {number} left @param {number} top */
  placeAt(left, top) {
    const x = this.x + (left - this.widthPx / 2) / this.pxPerMm;
    return { x, y: this.y - (top - this.heightPx / 2) / this.pxPerMm };
  }

  /** @param {Point} place @returns {[number, number]} */
  pixelOf({ x, y }) {
    const left = this.widthPx / 2 + (x - this.x) * this.pxPerMm;
    return [left, this.heightPx / 2 - (y - this.y) * this.pxPerMm];
  }

  /** The land that is on the screen, or within `marginPx` of it. @param {number} marginPx */
  window(marginPx) {
    const low = this.onLand(this.placeAt(-marginPx, this.heightPx + marginPx));
    const high = this.onLand(this.placeAt(this.widthPx + marginPx, -marginPx));
    const [west, south] = [Math.floor(low.x), Math.floor(low.y)];
    return { west, south, east: Math.ceil(high.x), north: Math.ceil(high.y) };
  }

  /** Sizes a canvas to the screen. @param {HTMLCanvasElement} canvas @param {number} fineness */
  cover(canvas, fineness) {
    const width = Math.round(this.widthPx * fineness);
    const height = Math.round(this.heightPx * fineness);
    if (canvas.width !== width || canvas.height !== height)
      Object.assign(canvas, { width, height });
  }

  #fitted() {
    return 0.88 * Math.min(this.widthPx / this.land.x, this.heightPx / this.land.y);
  }
}
