import { type Change, isOnLand, type Place, type World } from "./world.js";

/** What a server has said about merging. */
export interface Rules {
  world: World;
  /** A longer step may be a teleport, which the server's cap must judge by itself. 0 means no cap. */
  strideMm: number;
}

/**
 * While one connection's server is short of time, only each object's newest unsent move is kept for
 * it. The others still take their versions and get their answers. A move is never merged once it has
 * been sent, or across another change to its object.
 */
export class Merges {
  rules?: Rules;
  /** Unless it is 0, the server is overloaded, and has read the changes below this. */
  credit = 0;
  /** For each object whose newest change is a move that waits for credit: that move. */
  #waiting = new Map<number, { sequence: number; place: Place; sizeMm?: number; turns: boolean }>();

  /** Notes a new change. Returns the move that it may replace, if any. */
  push(sequence: number, change: Change): number | undefined {
    const { rules } = this;
    if (!rules || this.credit === 0) return void this.#waiting.clear();
    const { verb, id, place, sizeMm, rotation, ...rest } = change;
    const isPlain = verb === "update" && Object.values(rest).every((it) => it === undefined);
    if (!isPlain || !place || !isOnLand(rules.world, place)) {
      this.#waiting.delete(id);
      return void this.#waiting.delete(change.parent ?? 0);
    }
    const old = this.#waiting.get(id);
    this.#waiting.set(id, { sequence, place, sizeMm, turns: rotation !== undefined });
    if (!old || old.sizeMm !== sizeMm || (old.turns && !rotation)) return undefined;
    const squared = (axis: keyof Place) => (place[axis] - old.place[axis]) ** 2;
    const isAStride = squared("x") + squared("y") + squared("z") <= rules.strideMm ** 2;
    return isAStride || rules.strideMm === 0 ? old.sequence : undefined;
  }

  /** Whether the next round of changes may go, after the one that ended with `lastSent`. */
  beginRound(lastSent: number): boolean {
    if (this.#waiting.size > 0 && this.credit > 0 && this.credit <= lastSent) return false;
    this.#waiting.clear();
    return true;
  }
}
