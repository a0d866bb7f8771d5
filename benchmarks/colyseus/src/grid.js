// Who sees what in one room. Colyseus leaves this to the game.

import { MARGIN_MM } from "./squares.js";

const CELL_MM = 24_000;
/** Numbers for each slot: x, y, z, and the greatest squared distance from which it is visible. */
const STRIDE = 4;
const MAX_SLOTS = 1 << 17;

/** Each tick, every object is listed in the cells from which it may be seen and that have a viewer. */
export class Grid {
  #numbers = new Float64Array(STRIDE * MAX_SLOTS);
  #things = [];
  #freeSlots = [];
  /** Slots that a viewer may still hold until the next tick. */
  #retiredSlots = [];
  #tick = 0;

  constructor(square) {
    [this.left, this.top] = [square.x - MARGIN_MM, square.y - MARGIN_MM];
    this.width = Math.ceil((square.sideMm + 2 * MARGIN_MM) / CELL_MM);
  }

  insert(thing) {
    const slot = this.#freeSlots.pop() ?? this.#things.length;
    if (slot === MAX_SLOTS) throw new Error("a room has too many objects: make the rooms smaller");
    this.#things[slot] = thing;
    return slot;
  }

  place(slot, x, y, z, sight) {
    const [numbers, at] = [this.#numbers, STRIDE * slot];
    numbers[at] = x;
    numbers[at + 1] = y;
    numbers[at + 2] = z;
    numbers[at + 3] = sight;
  }

  remove(slot) {
    this.#things[slot] = undefined;
    this.#retiredSlots.push(slot);
  }

  /** Brings each viewer's StateView into line with the rule, telling it only of differences. */
  refresh(viewers) {
    // A viewer's mark for a slot is 0 if it doesn't hold it, and else the tick that last saw it.
    this.#tick = (this.#tick % 255) + 1;
    const cells = new Array(this.width ** 2).fill(null);
    const cellOf = ({ x, y }) => this.#step(y - this.top) * this.width + this.#step(x - this.left);
    for (const { eye } of viewers) if (eye) cells[cellOf(eye)] ??= [];
    this.#things.forEach((thing, slot) => thing && this.#scatter(slot, cells));
    for (const viewer of viewers) this.#look(viewer, viewer.eye ? cells[cellOf(viewer.eye)] : []);
    this.#freeSlots.push(...this.#retiredSlots.splice(0));
  }

  #step(offsetMm) {
    return Math.max(0, Math.min(this.width - 1, Math.floor(offsetMm / CELL_MM)));
  }

  #scatter(slot, cells) {
    const [numbers, at] = [this.#numbers, STRIDE * slot];
    const x = numbers[at] - this.left;
    const y = numbers[at + 1] - this.top;
    const reach = Math.sqrt(numbers[at + 3]) + 1;
    const firstColumn = this.#step(x - reach);
    const lastColumn = this.#step(x + reach);
    for (let row = this.#step(y - reach), last = this.#step(y + reach); row <= last; row++) {
      for (let column = firstColumn; column <= lastColumn; column++) {
        cells[row * this.width + column]?.push(slot);
      }
    }
  }

  #look(viewer, candidates) {
    const marks = (viewer.marks ??= new Uint8Array(MAX_SLOTS));
    const [numbers, tick, held] = [this.#numbers, this.#tick, []];
    const { x, y, z } = viewer.eye ?? {};
    for (const slot of candidates) {
      const dx = numbers[STRIDE * slot] - x;
      const dy = numbers[STRIDE * slot + 1] - y;
      const dz = numbers[STRIDE * slot + 2] - z;
      if (dx * dx + dy * dy + dz * dz > numbers[STRIDE * slot + 3]) continue;
      if (marks[slot] === 0) viewer.view.add(this.#things[slot]);
      marks[slot] = tick;
      held.push(slot);
    }
    for (const slot of viewer.held ?? []) {
      if (marks[slot] === tick) continue;
      marks[slot] = 0;
      if (this.#things[slot]) viewer.view.remove(this.#things[slot]);
    }
    viewer.held = held;
  }
}
