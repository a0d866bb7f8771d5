// A client's ordered lists of moving objects, and the turns that walk them.

import { BitReader } from "./bits.js";
import { MalformedError } from "./errors.js";
import { Motion, MOTION_NUMBERS } from "./motion.js";
import { nearest } from "./reader.js";
import type { Place, Rotation, WorldObject } from "./world.js";

// A turn's head has its list's number, and this flag.
const RESETS_LIST = 0x40;
// The kinds of symbol.
const [UNCHANGED, ABRUPT_CHANGE, REMARKED_CHANGE, INSERTION, REMOVAL, END] = [1, 2, 3, 4, 5, 6];
// The forms of a remark.
const [NEW_STRIDE, WAKING, ANYTHING] = [0, 1, 2];
// In place of an insertion's count of low bits: the number is sent whole.
const [WHOLE_VERSION, WHOLE_COORDINATE] = [7, 15];
export const [HANDLE_ORDER, VERSION_BITS, SIZE_ORDER] = [15, 4, 10];

/** What the set keeps for an object. */
export interface Held {
  object: WorldObject;
  /** Until it leaves. */
  isHeld: boolean;
}

/** What the lists need of their set. */
export interface Holder<H extends Held> {
  count(): number;
  /** Throws if nothing has the handle. */
  find(handle: number): H;
  /** A turn has brought a newer version of this object. */
  update(held: H, version: number, place: Place, sizeMm: number, rotation: Rotation): void;
}

// An entry is a row of numbers: its motion, and then these.
const HANDLE = MOTION_NUMBERS;
const SIZE = HANDLE + 1;
const VERSION_LOW = HANDLE + 2;
const VERSION_HIGH = HANDLE + 3;
const ROW = HANDLE + 4;
const VERSION_HALF = 2 ** 30;
/** How many numbers share a cache line. */
const LINE = 16;

class List<H extends Held> {
  #numbers = new Int32Array(4 * ROW);
  /** By row: whatever had the entry's handle when it last spoke. */
  #held: (H | undefined)[] = [];
  #freeRows: number[] = [];
  /** The entries' rows. */
  #order: number[] = [];
  readonly #motion = new Motion();
  readonly #holder: Holder<H>;
  /** Only there so that reading ahead is not optimised away. */
  fetched = 0;

  constructor(holder: Holder<H>) {
    this.#holder = holder;
  }

  applyTurn(from: BitReader): void {
    // The list has left the cache since its last turn. These waits overlap, and those below wouldn't.
    for (let at = 0; at < this.#held.length * ROW; at += LINE) this.fetched ^= this.#numbers[at]!;
    const spoken = this.#readTurn(from);
    // So have its objects.
    for (const row of spoken) this.fetched ^= this.#held[row]!.object.sizeMm;
    for (const row of spoken) {
      const at = this.#seek(row);
      let held = this.#held[row]!;
      if (!held.isHeld)
        held = this.#held[row] = this.#holder.find(this.#numbers[at + HANDLE]! >>> 0);
      const version = this.#version(at);
      if (version <= held.object.version) continue;
      const sizeMm = this.#numbers[at + SIZE]!;
      this.#holder.update(held, version, this.#motion.place(), sizeMm, this.#motion.rotation());
    }
  }

  /** Returns the rows that the turn changed or inserted. */
  #readTurn(from: BitReader): number[] {
    const [before, spoken] = [this.#order, new Array<number>()];
    let walked = 0;
    this.#order = [];
    for (let kind = from.unary(END); kind !== END; kind = from.unary(END)) {
      const row = kind === INSERTION ? this.#readInsertion(from) : before[walked++];
      if (row === undefined) {
        throw new MalformedError("a turn has more symbols than its list has entries");
      } else if (kind === REMOVAL) {
        this.#held[row] = undefined;
        this.#freeRows.push(row);
        continue;
      }
      this.#order.push(row);
      if (kind === UNCHANGED) continue;
      spoken.push(row);
      if (kind !== INSERTION) this.#readChange(from, this.#seek(row), kind);
    }
    from.check();
    if (walked < before.length) throw new MalformedError("a turn ends before its list does");
    if (this.#order.length > this.#holder.count()) {
      throw new MalformedError("a list has more entries than the set has objects");
    }
    return spoken;
  }

  #readChange(from: BitReader, at: number, kind: number): void {
    const form = kind === REMARKED_CHANGE ? from.unary(ANYTHING) : undefined;
    if (form === NEW_STRIDE || (form === ANYTHING && from.flag())) this.#motion.readStride(from);
    const jolts = form === undefined ? kind === ABRUPT_CHANGE : from.flag();
    let wakes = form === WAKING || (jolts && this.#motion.isSteered);
    let version = this.#version(at) + this.#motion.stride;
    if (form === ANYTHING) {
      wakes = from.flag();
      if (from.flag()) this.#motion.switchStyle();
      if (from.flag()) this.#numbers[at + SIZE] = readSize(from);
      if (from.flag()) version = from.long(VERSION_BITS);
    }
    this.#setVersion(at, version);
    this.#motion.readChange(from, jolts, wakes);
  }

  /** Returns the new entry's row. */
  #readInsertion(from: BitReader): number {
    const handle = from.number(HANDLE_ORDER);
    const held = this.#holder.find(handle);
    const { version, place, sizeMm, rotation } = readState(from, held.object);
    const row = this.#takeRow();
    const at = this.#seek(row);
    this.#held[row] = held;
    this.#numbers[at + HANDLE] = handle;
    this.#numbers[at + SIZE] = sizeMm;
    this.#setVersion(at, version);
    this.#motion.start(place, rotation);
    if (from.flag()) this.#motion.readWhole(from);
    return row;
  }

  #takeRow(): number {
    const row = this.#freeRows.pop() ?? this.#held.length;
    if (row * ROW === this.#numbers.length) {
      const numbers = new Int32Array(2 * row * ROW);
      numbers.set(this.#numbers);
      this.#numbers = numbers;
    }
    return row;
  }

  /** Puts the motion on a row, and returns where that begins. */
  #seek(row: number): number {
    this.#motion.seek(this.#numbers, row * ROW);
    return row * ROW;
  }

  #version(at: number): number {
    const high = this.#numbers[at + VERSION_HIGH]!;
    // A product would be a floating-point number, which V8 would then allocate for every version.
    return (high && high * VERSION_HALF) + this.#numbers[at + VERSION_LOW]!;
  }

  #setVersion(at: number, version: number): void {
    this.#numbers[at + VERSION_LOW] = version & (VERSION_HALF - 1);
    this.#numbers[at + VERSION_HIGH] = version / VERSION_HALF;
  }
}

export class Lists<H extends Held> {
  readonly #lists = new Map<number, List<H>>();
  readonly #holder: Holder<H>;

  constructor(holder: Holder<H>) {
    this.#holder = holder;
  }

  clear(): void {
    this.#lists.clear();
  }

  /** Applies the content of the extension. */
  applyTurns(turns: Uint8Array): void {
    for (const from = new BitReader(turns); from.hasByte;) {
      const head = from.bits(7);
      const number = head % RESETS_LIST;
      if (head & RESETS_LIST || !this.#lists.has(number)) {
        this.#lists.set(number, new List(this.#holder));
      }
      this.#lists.get(number)!.applyTurn(from);
    }
  }
}

/** Reads an insertion's state, which is told by how it differs from the object as it is held. */
function readState(from: BitReader, held: WorldObject) {
  let { version, place, sizeMm, rotation } = held;
  const count = from.bits(3);
  if (count === WHOLE_VERSION) version = from.long(VERSION_BITS);
  else version += (from.bits(count) - version) & ((1 << count) - 1);
  if (count > 0) {
    const across = from.bits(4);
    place = {
      x: readCoordinate(from, place.x, across),
      y: readCoordinate(from, place.y, across),
      z: readCoordinate(from, place.z, from.bits(4)),
    };
    const sent = from.bits(3);
    rotation = {
      yaw: sent & 1 ? from.bits(16) : rotation.yaw,
      pitch: sent & 2 ? from.bits(16) : rotation.pitch,
      roll: sent & 2 ? from.bits(16) : rotation.roll,
    };
    if (sent & 4) sizeMm = readSize(from);
  }
  return { version, place, sizeMm, rotation };
}

function readCoordinate(from: BitReader, held: number, count: number): number {
  if (count === WHOLE_COORDINATE) return from.bits(32);
  return count > 0 ? nearest(held, from.bits(count + 3), count + 3) : held;
}

function readSize(from: BitReader): number {
  return from.number(SIZE_ORDER) & 0xff_ffff;
}
