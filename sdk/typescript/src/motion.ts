// Guesses how an object's six fields will change, and learns from the misses that a frame brings.
// It must do exactly what a server does: docs/reference/frames.md has the rules.

import { type BitReader, width } from "./bits.js";
import { MalformedError } from "./errors.js";
import { signed } from "./reader.js";
import type { Place, Rotation } from "./world.js";

const [X, Y, Z, YAW, PITCH, ROLL] = [0, 1, 2, 3, 4, 5];
// Where each field's numbers start, after its value.
const [SPEED, LAG, SCALE] = [6, 12, 18];

/** Each field's bit in a mask. The fields x and y rest and move together. */
const PARTS = [1, 1, 2, 4, 8, 16];
const ALL_PARTS = 31;
const FIRST_SCALES = [40, 40, 40, 80, 80, 80];
const SPEED_ORDERS = [9, 9, 4, 6, 6, 6];
// By a line's age from 1.
const NOISE_GAINS = [3, 5, 6, 8, 9, 9, 10, 10, 11, 11, 12, 12];
const SPEED_GAINS = [32, 19, 13, 9, 7, 5, 4, 4, 3, 2, 2, 2];
// In place of that age.
const [UNSEEN, STEERED] = [0, 15];
const SURPRISE_BITS = 3;

const short = (value: number) => Math.max(-32_768, Math.min(value, 32_767));
const whole = (quarters: number) => (quarters + 2) >> 2;

/** A place and a rotation, and how they have been changing. */
export class Motion {
  /** The values, speeds, lags and scales. One array of small integers is one wait for memory. */
  readonly #state: number[];
  #stride = 1;
  #age = UNSEEN;
  #resting = 30;
  #quiet = 24;

  constructor(x: number, y: number, z: number, yaw: number, pitch: number, roll: number) {
    // prettier-ignore
    this.#state = [
      x | 0, y | 0, z | 0, yaw | 0, pitch | 0, roll | 0,
      0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 40, 40, 40, 80, 80, 80,
    ];
  }

  /** How many versions a change spans. */
  get stride(): number {
    return this.#stride;
  }

  set stride(versions: number) {
    if (versions < 1 || versions > 255) throw new MalformedError("a stride is not from 1 to 255");
    this.#stride = versions;
  }

  place(): Place {
    return { x: this.#state[X]!, y: this.#state[Y]!, z: this.#state[Z]! };
  }

  rotation(): Rotation {
    return { yaw: this.#state[YAW]!, pitch: this.#state[PITCH]!, roll: this.#state[ROLL]! };
  }

  switchStyle(): void {
    this.#age = this.#age === STEERED ? 1 : STEERED;
    this.#state.fill(0, LAG, SCALE);
  }

  /** Reads all that the server's copy has learnt. */
  readWhole(from: BitReader): void {
    this.stride = from.number(1) + 1;
    this.#age = from.bits(4);
    if (this.#age > NOISE_GAINS.length && this.#age !== STEERED) {
      throw new MalformedError("an insertion has a line of an impossible age");
    }
    this.#resting = this.#quiet = 0;
    for (let part = 1; part < ALL_PARTS; part *= 2) {
      const stillness = from.unary(2);
      if (stillness > 0) this.#resting |= part;
      if (stillness > 1) this.#quiet |= part;
    }
    for (let field = X; field <= ROLL; field++) {
      if (this.#quiet & PARTS[field]!) continue;
      this.#state[SCALE + field] = from.bits(7);
      this.#state[SPEED + field] = (from.signed(SPEED_ORDERS[field]!) << 16) >> 16;
      if (this.#age === STEERED) continue;
      this.#state[LAG + field] = (from.signed(this.#order(field) + 2) << 16) >> 16;
    }
  }

  /** Reads one change. */
  readChange(from: BitReader, wakes: boolean): void {
    const asked = wakes ? this.#resting : this.#resting & ~this.#quiet;
    let coded = ALL_PARTS & ~this.#resting;
    if (asked) {
      for (let part = 1; part < ALL_PARTS; part *= 2) {
        if (asked & part && from.flag()) coded |= part;
      }
      this.#forget(asked & ~coded);
    }
    this.#quiet = ALL_PARTS & ~coded;
    this.#resting = ALL_PARTS;
    if (this.#age === STEERED) this.#steer(from, coded);
    else this.#goStraight(from, coded);
  }

  #forget(parts: number): void {
    for (let field = X; field <= ROLL; field++) {
      if (!(parts & PARTS[field]!)) continue;
      this.#state[SPEED + field] = this.#state[LAG + field] = 0;
      this.#state[SCALE + field] = FIRST_SCALES[field]!;
    }
  }

  #order(field: number): number {
    return this.#state[SCALE + field]! >> 3;
  }

  #rescale(field: number, bits: number, sixteenths: number): void {
    const scale = this.#state[SCALE + field]!;
    this.#state[SCALE + field] = scale + (((8 * Math.min(bits, 15) - scale) * sixteenths + 8) >> 4);
  }

  #expected(field: number): number {
    return this.#state[SPEED + field]! * this.#stride + this.#state[LAG + field]!;
  }

  /** Adds a guess and its coded miss to a field, and returns what that comes to. */
  #move(field: number, guess: number, coded: number): number {
    const sum = (guess + signed(coded)) | 0;
    const delta = field >= YAW ? (sum << 16) >> 16 : sum;
    const value = (this.#state[field]! + delta) | 0;
    this.#state[field] = field >= YAW ? value & 0xffff : value;
    if (delta !== 0) this.#resting &= ~PARTS[field]!;
    return delta;
  }

  /** Takes a field's speed from this change alone. */
  #restart(field: number, quarters: number): void {
    this.#state[SPEED + field] = short(quarters / this.#stride) | 0;
    this.#state[LAG + field] = 0;
  }

  #fit(field: number, coded: number, noiseGain: number, speedGain: number): void {
    const expected = this.#expected(field);
    const error = 4 * (whole(expected) + signed(coded)) - expected;
    const gained = ((((speedGain * error) / this.#stride) | 0) + 32) >> 6;
    this.#state[SPEED + field] = short(this.#state[SPEED + field]! + gained);
    this.#state[LAG + field] = short((8 - noiseGain * error) >> 4);
  }

  #goStraight(from: BitReader, coded: number): void {
    const isFirst = this.#age === UNSEEN;
    const isJolted = (coded & 1) !== 0 && this.#readLine(from) && !isFirst;
    for (let field = Z; field <= ROLL; field++) {
      if (!(coded & PARTS[field]!)) continue;
      const order = this.#order(field);
      const miss = field === YAW && isJolted ? from.number(14) : from.rice(order, 3);
      const delta = this.#move(field, whole(this.#expected(field)), miss);
      if (width(miss) <= order + SURPRISE_BITS) this.#fit(field, miss, 11, 1);
      else this.#restart(field, field >= YAW && this.#age === 1 ? 0 : 4 * delta);
      this.#rescale(field, Math.min(width(miss), order + SURPRISE_BITS), 2);
    }
  }

  /** Reads x and y, and says whether they start a new line. */
  #readLine(from: BitReader): boolean {
    const isFirst = this.#age === UNSEEN;
    const mostX = this.#order(X) + SURPRISE_BITS;
    const mostY = this.#order(Y) + SURPRISE_BITS;
    const missX = from.rice(isFirst ? 10 : this.#order(X), 3);
    const isXJolted = isFirst || width(missX) > mostX;
    const missY = isXJolted
      ? from.number(Math.min(Math.max(width(missX) - 1, this.#order(Y)), 24))
      : from.rice(this.#order(Y), 3);
    const deltaX = this.#move(X, whole(this.#expected(X)), missX);
    const deltaY = this.#move(Y, whole(this.#expected(Y)), missY);
    const isJolted = isXJolted || width(missY) > mostY;
    if (isJolted) {
      this.#restart(X, 4 * deltaX);
      this.#restart(Y, 4 * deltaY);
      this.#age = 1;
    } else {
      this.#fit(X, missX, NOISE_GAINS[this.#age - 1]!, SPEED_GAINS[this.#age - 1]!);
      this.#fit(Y, missY, NOISE_GAINS[this.#age - 1]!, SPEED_GAINS[this.#age - 1]!);
      this.#age = Math.min(this.#age + 1, NOISE_GAINS.length);
    }
    if (!isFirst) {
      this.#rescale(X, Math.min(width(missX), mostX), 2);
      this.#rescale(Y, Math.min(width(missY), mostY), 2);
    }
    return isJolted;
  }

  #steer(from: BitReader, coded: number): void {
    // How much time has passed, in 1,024ths of a version. The faster axis tells it best.
    const even = 1024 * this.#stride;
    let pace = even;
    if (coded & 1) {
      const faster = Math.abs(this.#state[SPEED + Y]!) > Math.abs(this.#state[SPEED + X]!) ? Y : X;
      const speed = this.#state[SPEED + faster]!;
      const delta = this.#readSteered(from, faster, X, even);
      if (Math.abs(speed) > 32) {
        pace = Math.max(-65_535, Math.min((4096 * delta) / speed, 65_535)) | 0;
      }
      this.#readSteered(from, 1 - faster, Y, pace);
    }
    for (let field = Z; field <= ROLL; field++) {
      if (coded & PARTS[field]!) this.#readSteered(from, field, field, field === Z ? pace : even);
    }
  }

  #readSteered(from: BitReader, field: number, scale: number, pace: number): number {
    const miss = from.rice(this.#order(scale), 2);
    const guess = Math.floor((this.#state[SPEED + field]! * pace + 2048) / 4096);
    const delta = this.#move(field, guess, miss);
    this.#rescale(scale, width(miss), 7);
    this.#restart(field, (field >= YAW ? 2 : 4) * delta);
    return delta;
  }
}
