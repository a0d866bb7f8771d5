// A client's ordered lists of moving objects, and the turns that walk them.

import { BitReader } from "./bits.js";
import { MalformedError } from "./errors.js";
import { Motion } from "./motion.js";
import { nearest } from "./reader.js";
import type { WorldObject } from "./world.js";

// A turn's head has its list's number, and these flags.
const [RESETS_LIST, RESETS_ALL] = [0x40, 0x80];
// The kinds of symbol.
const [UNCHANGED, REMARKED_CHANGE, INSERTION, REMOVAL, END] = [1, 2, 3, 4, 5];
// In place of an insertion's count of low bits: the number is sent whole.
const [WHOLE_VERSION, WHOLE_COORDINATE] = [7, 15];
export const [HANDLE_ORDER, VERSION_BITS, SIZE_ORDER] = [16, 4, 10];

/** What the set keeps for an object. */
export interface Held {
  object: WorldObject;
  /** Until it leaves. */
  isHeld: boolean;
}

/** One object's state as its list last had it. */
export interface Entry<H extends Held> {
  handle: number;
  /** Whatever had that handle when the entry last spoke. */
  held: H;
  version: number;
  sizeMm: number;
  motion: Motion;
}

/** What the lists need of their set. */
export interface Holder<H extends Held> {
  count(): number;
  /** Throws if nothing has the handle. */
  find(handle: number): H;
  /** The entry has a newer version than its object. */
  update(entry: Entry<H>): void;
}

export class Lists<H extends Held> {
  #lists: (Entry<H>[] | undefined)[] = [];
  readonly #holder: Holder<H>;

  constructor(holder: Holder<H>) {
    this.#holder = holder;
  }

  clear(): void {
    this.#lists = [];
  }

  /** Applies the content of the extension. */
  applyTurns(turns: Uint8Array): void {
    for (const from = new BitReader(turns); from.hasByte;) {
      const head = from.bits(8);
      if (head & RESETS_ALL) this.clear();
      const number = head % RESETS_LIST;
      const spoken: Entry<H>[] = [];
      const before = head & RESETS_LIST ? undefined : this.#lists[number];
      this.#lists[number] = this.#readTurn(from, before ?? [], spoken);
      for (const entry of spoken) {
        if (!entry.held.isHeld) entry.held = this.#holder.find(entry.handle);
        if (entry.version > entry.held.object.version) this.#holder.update(entry);
      }
    }
  }

  /** Returns the list as the turn leaves it, and notes the entries that it changed or inserted. */
  #readTurn(from: BitReader, before: Entry<H>[], spoken: Entry<H>[]): Entry<H>[] {
    const list = [];
    let walked = 0;
    for (let kind = from.unary(END); kind !== END; kind = from.unary(END)) {
      const entry = kind === INSERTION ? this.#readInsertion(from) : before[walked++];
      if (!entry) throw new MalformedError("a turn has more symbols than its list has entries");
      if (kind === REMOVAL) continue;
      list.push(entry);
      if (kind === UNCHANGED) continue;
      spoken.push(entry);
      if (kind !== INSERTION) readChange(from, entry, kind === REMARKED_CHANGE);
    }
    from.check();
    if (walked < before.length) throw new MalformedError("a turn ends before its list does");
    if (list.length > this.#holder.count()) {
      throw new MalformedError("a list has more entries than the set has objects");
    }
    return list;
  }

  #readInsertion(from: BitReader): Entry<H> {
    const handle = from.number(HANDLE_ORDER);
    const held = this.#holder.find(handle);
    let { version, sizeMm } = held.object;
    let { x, y, z } = held.object.place;
    let { yaw, pitch, roll } = held.object.rotation;
    const count = from.bits(3);
    if (count === WHOLE_VERSION) version = from.long(VERSION_BITS);
    else version += (from.bits(count) - version) & ((1 << count) - 1);
    if (count > 0) {
      const across = from.bits(4);
      x = readCoordinate(from, x, across);
      y = readCoordinate(from, y, across);
      z = readCoordinate(from, z, from.bits(4));
      const sent = from.bits(3);
      if (sent & 1) yaw = from.bits(16);
      if (sent & 2) [pitch, roll] = [from.bits(16), from.bits(16)];
      if (sent & 4) sizeMm = readSize(from);
    }
    const motion = new Motion(x, y, z, yaw, pitch, roll);
    if (from.flag()) motion.readWhole(from);
    return { handle, held, version, sizeMm, motion };
  }
}

function readCoordinate(from: BitReader, held: number, count: number): number {
  if (count === WHOLE_COORDINATE) return from.bits(32);
  return count > 0 ? nearest(held, from.bits(count + 3), count + 3) : held;
}

function readSize(from: BitReader): number {
  return from.number(SIZE_ORDER) & 0xff_ffff;
}

function readChange(from: BitReader, entry: Entry<Held>, hasRemark: boolean): void {
  const { motion } = entry;
  let wakes = false;
  if (hasRemark && from.flag()) motion.stride += from.signed(2);
  entry.version += motion.stride;
  if (hasRemark) {
    wakes = from.flag();
    if (from.flag()) {
      if (from.flag()) motion.switchStyle();
      if (from.flag()) entry.sizeMm = readSize(from);
      if (from.flag()) entry.version = from.long(VERSION_BITS);
    }
  }
  motion.readChange(from, wakes);
}
