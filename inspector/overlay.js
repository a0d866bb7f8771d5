// What is drawn over the dots: regions, handoffs, the picked pair, and the walker.

import { count, distance, length } from "./text.js";

/** @import { Area, Point } from "./answers.js" */
/** @import { Cluster, Region } from "./cluster.js" */

const [GOOD, WARN, BAD, FAINT] = ["#4ade9b", "#ffc857", "#ff6b7a", "#a3aec2"];
const FLASH_MS = 1500;
const RIPPLE_MS = 900;
/** Regions narrower than this get no names and no arrows. */
const DETAIL_PX = 108;

export class Overlay {
  #pen;
  #camera;

  /** @param {CanvasRenderingContext2D} pen @param {import("./camera.js").Camera} camera */
  constructor(pen, camera) {
    this.#pen = pen;
    this.#camera = camera;
  }

  /** Starts a frame. @param {Cluster} cluster @param {number} now */
  drawLand(cluster, now) {
    const [pen, camera] = [this.#pen, this.#camera];
    camera.cover(pen.canvas, devicePixelRatio);
    pen.reset();
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.font = "500 11px Inter, system-ui, sans-serif";
    pen.textBaseline = "middle";

    const { columns, region_side_mm: sideMm } = cluster.world.land;
    const centreOf = (/** @type {number} */ id) =>
      camera.pixelOf({
        x: ((id % columns) + 0.5) * sideMm,
        y: (Math.floor(id / columns) + 0.5) * sideMm,
      });
    const sidePx = sideMm * camera.pxPerMm;
    const heaviest = cluster.regions.reduce((most, { load }) => Math.max(most, load), 100);
    for (const [id, region] of cluster.regions.entries()) {
      const [x, y] = centreOf(id);
      const [left, top] = [x - sidePx / 2, y - sidePx / 2];
      if (left > camera.widthPx || top > camera.heightPx || Math.min(left, top) < -sidePx) continue;
      this.#tile(region, [left, top, sidePx], region.load / heaviest, now);
      if (sidePx >= DETAIL_PX) this.#caption(id, region, [left, top, sidePx]);
    }
    for (const { from, to, at, perS } of sidePx >= DETAIL_PX ? cluster.flows.values() : []) {
      if (perS > 0.1 && now - at < 2000) this.#flow(centreOf(from), centreOf(to), perS, now);
    }
    this.#scale();
  }

  /**
   * @param {import("./pick.js").Pick} pick
   * @param {(id: number) => Point | undefined} drawnAt Dots glide, and so trail the latest answer.
   */
  drawPick({ object, viewer, isVisible }, drawnAt) {
    const [pen, camera] = [this.#pen, this.#camera];
    const from = viewer && camera.pixelOf(drawnAt(viewer.id) ?? viewer.place);
    if (viewer && from) {
      this.#ink("#ffffff70", 1, [2, 3]);
      pen.strokeRect(...this.#rectangle(viewer.cell));
      this.#ring(from, 8, "white", 2);
    }
    if (!object) return;

    this.#ink(WARN, 2);
    for (const { line } of object.edges) {
      const [left, top, width, height] = this.#rectangle(line);
      const [dx, dy] = width > height ? [2, 0] : [0, 2];
      this.#line([left + dx, top + dy], [left + width - dx, top + height - dy]);
    }
    const at = camera.pixelOf(drawnAt(object.id) ?? object.place);
    // The boundary is a sphere. This is its cut at the viewer's height, or else at the ground.
    const riseMm = object.place.z - (viewer?.place.z ?? 0);
    const radiusMm = Math.sqrt(Math.max(object.sight_mm ** 2 - riseMm ** 2, 0));
    this.#ring(at, radiusMm * camera.pxPerMm, "#ffffffd0", 1.5);
    pen.fillStyle = "#ffffff0a";
    pen.fill();
    const markPx = Math.max((object.size_mm * camera.pxPerMm) / 2 + 2, 6);
    this.#ring(at, markPx, WARN, 2);
    if (viewer && from) {
      const colour = isVisible ? GOOD : BAD;
      this.#ink(colour, 1.5, isVisible ? [] : [5, 4]);
      this.#line(from, at);
      const apart = length(distance(viewer.place, object.place));
      const hasRoom = Math.hypot(from[0] - at[0], from[1] - at[1]) > 90;
      if (hasRoom) this.#tag(apart, [(from[0] + at[0]) / 2, (from[1] + at[1]) / 2], colour);
    }
    this.#tag(`#${object.id}`, [at[0], at[1] - markPx - 13], WARN);
  }

  /** @param {import("./walker.js").Walker} walker @param {number} now */
  drawWalker({ place, moves }, now) {
    for (const { object, hasEntered, at } of moves.filter((move) => now - move.at < RIPPLE_MS)) {
      const age = Math.max(now - at, 0) / RIPPLE_MS;
      const radiusPx =
        (object.sizeMm * this.#camera.pxPerMm) / 2 + 3 + 10 * (hasEntered ? age : 1 - age);
      this.#pen.globalAlpha = 1 - age;
      this.#ring(this.#camera.pixelOf(object.place), radiusPx, hasEntered ? GOOD : BAD, 1.5);
    }
    this.#pen.globalAlpha = 1;
    const [x, y] = this.#camera.pixelOf(place);
    this.#ring([x, y], 2.5, GOOD, 5);
    this.#tag("You", [x, y - 22], GOOD);
  }

  /** @param {Region} region @param {Square} square @param {number} heat @param {number} now */
  #tile({ owner, helpers, changedAt }, [left, top, sidePx], heat, now) {
    const [pen, colour] = [this.#pen, owner?.colour ?? BAD];
    const flash = Math.max(1 - (now - changedAt) / FLASH_MS, owner ? 0 : 0.5);
    pen.fillStyle = colour;
    pen.globalAlpha = 0.05 + 0.1 * heat + 0.3 * flash;
    pen.fillRect(left + 1, top + 1, sidePx - 2, sidePx - 2);
    pen.globalAlpha = 0.45;
    this.#ink(colour, 1);
    pen.strokeRect(left + 1.5, top + 1.5, sidePx - 3, sidePx - 3);
    pen.globalAlpha = 1;
    for (const [n, helper] of helpers.entries()) {
      const dashPx = Math.max(10, sidePx / 40);
      this.#ink(helper.colour, 2, [dashPx * 0.7, dashPx * (helpers.length - 0.7)]);
      pen.lineDashOffset = n * dashPx - now / 60;
      pen.strokeRect(left + 2, top + 2, sidePx - 4, sidePx - 4);
    }
  }

  /** @param {number} id @param {Region} region @param {Square} square */
  #caption(id, { owner, load, helpers }, [left, top, sidePx]) {
    // It stays on the screen for as long as enough of its region does.
    const [x, y] = [Math.max(left, 0) + 6, Math.max(top, 0) + 15];
    if (x > left + sidePx - DETAIL_PX + 6 || y > top + sidePx - 50) return;
    const work = sidePx > 165 ? ` · ${count(load)}/s` : "";
    this.#tag(
      `R${id} · ${owner ? owner.name + work : "no owner"}`,
      [x, y],
      owner?.colour ?? BAD,
      0,
    );
    if (helpers.length === 0) return;
    const names =
      helpers.length > 2 || sidePx < 260 ? helpers.length : helpers.map((it) => it.name).join(", ");
    this.#tag(`Crowd, helped by ${names}`, [x, y + 20], "white", 0);
  }

  /** Chevrons that cross a border, keeping to the right. More handoffs make them bolder.
   * @param {Pixel} from @param {Pixel} to @param {number} perS @param {number} now */
  #flow([fromX, fromY], [toX, toY], perS, now) {
    const pen = this.#pen;
    pen.save();
    pen.translate((fromX + toX) / 2, (fromY + toY) / 2);
    pen.rotate(Math.atan2(toY - fromY, toX - fromX));
    this.#ink("white", Math.min(1.2 + Math.log10(1 + perS), 3.5));
    for (const n of [0, 1, 2]) {
      const progress = (n + ((now / 500) % 1)) / 3;
      const x = 26 * (progress - 0.5);
      pen.globalAlpha = Math.sin(Math.PI * progress) * Math.min(0.3 + perS / 3, 0.9);
      this.#line([x - 2, 4], [x + 2, 8], [x - 2, 12]);
    }
    pen.restore();
  }

  #scale() {
    const { pxPerMm, heightPx } = this.#camera;
    const mostMm = 120 / pxPerMm;
    const power = 10 ** Math.floor(Math.log10(mostMm));
    const spanMm = power * ([5, 2].find((n) => n * power <= mostMm) ?? 1);
    const [right, y] = [14 + spanMm * pxPerMm, heightPx - 42];
    this.#ink(FAINT, 1);
    this.#line([14, y - 4], [14, y], [right, y], [right, y - 4]);
    this.#tag(length(spanMm), [right + 4, y - 2], FAINT, 0);
  }

  /** @param {string} text @param {Pixel} at @param {string} colour @param {number} anchor */
  #tag(text, [x, y], colour, anchor = 0.5) {
    const pen = this.#pen;
    const width = pen.measureText(text).width + 12;
    pen.beginPath();
    pen.roundRect(x - width * anchor, y - 9, width, 18, 5);
    pen.fillStyle = "#090d14d0";
    pen.fill();
    pen.fillStyle = colour;
    pen.fillText(text, x - width * anchor + 6, y + 0.5);
  }

  /** @param {Pixel} at @param {number} radiusPx @param {string} colour @param {number} widthPx */
  #ring([x, y], radiusPx, colour, widthPx) {
    this.#ink(colour, widthPx);
    this.#pen.beginPath();
    this.#pen.arc(x, y, radiusPx, 0, 2 * Math.PI);
    this.#pen.stroke();
  }

  /** @param {Pixel[]} pixels */
  #line(...pixels) {
    this.#pen.beginPath();
    pixels.forEach((pixel) => this.#pen.lineTo(...pixel));
    this.#pen.stroke();
  }

  /** @param {string} strokeStyle @param {number} lineWidth @param {number[]} dashes */
  #ink(strokeStyle, lineWidth, dashes = []) {
    Object.assign(this.#pen, { strokeStyle, lineWidth }).setLineDash(dashes);
  }

  /** @param {Area} area @returns {[number, number, number, number]} */
  #rectangle({ min, max }) {
    const [left, top] = this.#camera.pixelOf({ x: min[0], y: max[1] });
    const [right, bottom] = this.#camera.pixelOf({ x: max[0], y: min[1] });
    return [left, top, right - left, bottom - top];
  }
}

/** @typedef {[left: number, top: number]} Pixel */
/** @typedef {[left: number, top: number, sidePx: number]} Square */
