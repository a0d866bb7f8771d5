// Discs, written straight into pixels. A canvas call for each is too slow for a crowd, and so is
// WebGL on a machine with no GPU: see journal/inspector.md.

/** @typedef {{ colour: string, opacity: number, leastPx: number }} Ink */

/** The page's background, as a pixel: alpha, blue, green, red. */
const GROUND = 0xff140d09;
/** A disc this small is one pixel. */
const SPECK_PX = 0.6;
/** A disc this large is drawn hollow, so that what stands inside it can be seen. */
const HOLLOW_PX = 3.5;
/** Few discs of this size fit on a screen, and the canvas is quicker at them. */
const LARGE_PX = 16;

export class Raster {
  #pen;
  #image = new ImageData(1, 1);
  #pixels = new Int32Array();
  #width = 0;
  #height = 0;
  #fineness = 1;
  #pxPerMm = 1;
  /** The place at the top left. */
  #corner = { x: 0, y: 0 };
  /** @type {Ink} */
  #ink = { colour: "", opacity: 1, leastPx: 1 };
  /** The ink's channels, laid out as in a pixel so that red and blue share one multiplication. */
  #redAndBlue = 0;
  #green = 0;
  /** @type {{ x: number, y: number, radius: number, ink: Ink }[]} */
  #large = [];

  /** @param {CanvasRenderingContext2D} pen */
  constructor(pen) {
    this.#pen = pen;
  }

  /** @param {import("./camera.js").Camera} camera @param {number} fineness Pixels to the point. */
  begin(camera, fineness) {
    camera.cover(this.#pen.canvas, fineness);
    const { width, height } = this.#pen.canvas;
    if (width !== this.#width || height !== this.#height) {
      [this.#width, this.#height] = [width, height];
      this.#image = new ImageData(Math.max(width, 1), Math.max(height, 1));
      this.#pixels = new Int32Array(this.#image.data.buffer);
    }
    this.#pixels.fill(GROUND);
    [this.#fineness, this.#pxPerMm] = [fineness, camera.pxPerMm * fineness];
    this.#corner = camera.placeAt(0.5 / fineness, 0.5 / fineness);
  }

  /** @param {Ink} ink */
  dip(ink) {
    const channel = (/** @type {number} */ at) => parseInt(ink.colour.slice(at, at + 2), 16);
    this.#ink = ink;
    this.#redAndBlue = channel(1) | (channel(5) << 16);
    this.#green = channel(3) << 8;
  }

  /** Draws an object to scale. One too small for that is drawn fainter instead.
   * @param {number} xMm @param {number} yMm @param {number} sizeMm */
  dot(xMm, yMm, sizeMm) {
    const ink = this.#ink;
    const x = (xMm - this.#corner.x) * this.#pxPerMm;
    const y = (this.#corner.y - yMm) * this.#pxPerMm;
    const trueRadius = (sizeMm * this.#pxPerMm) / 2;
    const radius = Math.max(trueRadius, ink.leastPx * this.#fineness);
    const opacity = ink.opacity * Math.min(0.6 + trueRadius, 1);
    const insidePx = Math.min(x, y, this.#width - 1 - x, this.#height - 1 - y);
    if (radius <= SPECK_PX) {
      if (insidePx >= 0) this.#blend(((y + 0.5) | 0) * this.#width + ((x + 0.5) | 0), opacity);
    } else if (insidePx > -radius) {
      if (radius > LARGE_PX) this.#large.push({ x, y, radius, ink });
      else this.#disc(x, y, radius, opacity);
    }
  }

  finish() {
    const pen = this.#pen;
    pen.putImageData(this.#image, 0, 0);
    for (const { x, y, radius, ink } of this.#large.splice(0)) {
      pen.fillStyle = pen.strokeStyle = ink.colour;
      pen.beginPath();
      pen.arc(x, y, radius, 0, 2 * Math.PI);
      pen.globalAlpha = ink.opacity * 0.14;
      pen.fill();
      pen.globalAlpha = ink.opacity * 0.6;
      pen.stroke();
    }
  }

  /** @param {number} x @param {number} y @param {number} radius @param {number} opacity */
  #disc(x, y, radius, opacity) {
    const reach = radius + 0.5;
    const left = Math.max(Math.ceil(x - reach), 0) | 0;
    const right = Math.min(Math.floor(x + reach), this.#width - 1) | 0;
    const top = Math.max(Math.ceil(y - reach), 0) | 0;
    const bottom = Math.min(Math.floor(y + reach), this.#height - 1) | 0;
    const isHollow = radius > HOLLOW_PX * this.#fineness;
    const slope = 1 / (2 * radius);
    for (let row = top; row <= bottom; row++) {
      for (let column = left; column <= right; column++) {
        // Near the rim, where it matters, this is how far inside the pixel is. It needs no root.
        const depth = (reach * reach - (column - x) * (column - x) - (row - y) * (row - y)) * slope;
        if (depth <= 0) continue;
        const cover = isHollow
          ? Math.min(0.7 * depth, Math.max(1.4 - 0.7 * depth, 0.16))
          : depth < 1
            ? depth
            : 1;
        this.#blend(row * this.#width + column, opacity * cover);
      }
    }
  }

  /** @param {number} at @param {number} opacity */
  #blend(at, opacity) {
    const share = (256 * opacity) | 0;
    const old = this.#pixels[at] ?? 0;
    const redAndBlue = Math.imul(old & 0xff00ff, 256 - share) + Math.imul(this.#redAndBlue, share);
    const green = Math.imul(old & 0xff00, 256 - share) + Math.imul(this.#green, share);
    this.#pixels[at] = 0xff000000 | ((redAndBlue >> 8) & 0xff00ff) | ((green >> 8) & 0xff00);
  }
}
