// Guesses how an object's six fields will change, and learns from the misses that a frame brings.
// It must do exactly what a server does: docs/reference/frames.md has the rules.

import { type BitReader, width } from "./bits.js";
import { MalformedError } from "./errors.js";
import { signed } from "./reader.js";
import type { Place, Rotation } from "./world.js";

// Single constants, since a bundler puts those in place.
const X = 0;
const Y = 1;
const Z = 2;
const YAW = 3;
const PITCH = 4;
const ROLL = 5;
// Where a motion's other numbers are, after the fields' values.
const SPEED = 6;
const LAG = 12;
const SCALE = 18;
const STRIDE = 24;
const AGE = 25;
const RESTING = 26;
const QUIET = 27;
/** How many numbers a motion takes. */
export const MOTION_NUMBERS = 28;
// In place of a line's age.
const UNSEEN = 0;
const STEERED = 15;
const SURPRISE_BITS = 3;
const ALL_PARTS = 31;

/** Each field's bit in a mask. The fields x and y rest and move together. */
const PARTS = [1, 1, 2, 4, 8, 16];
const FIRST_SCALES = [40, 40, 40, 78, 78, 78];
const SPEED_ORDERS = [8, 8, 3, 6, 6, 6];
// By a line's age from 1.
const NOISE_GAINS = [3, 5, 6, 8, 9, 9, 10, 10, 11, 11, 12, 12];
const SPEED_GAINS = [32, 19, 13, 9, 7, 5, 4, 4, 3, 2, 2, 2];

const short = (value: number) => Math.max(-32_768, Math.min(value, 32_767));
const wrap16 = (value: number) => (value << 16) >> 16;
const whole = (quarters: number) => (quarters + 2) >> 2;

/** About 4,096 times the sine of an angle. */
function sine(angle: number): number {
  const parabola = (wrap16(angle) * (32_768 - Math.abs(wrap16(angle)))) >> 16;
  return (parabola * (3200 + ((7 * Math.abs(parabola)) >> 5))) >> 12;
}

/**
 * A place and a rotation, and how they have been changing.
 *
 * It is a cursor over a list's numbers. With an object for each entry, most of the time went in
 * waiting for memory.
 */
export class Motion {
  #numbers: Int32Array = new Int32Array(MOTION_NUMBERS);
  #at = 0;

  seek(numbers: Int32Array, at: number): void {
    this.#numbers = numbers;
    this.#at = at;
  }

  /** Knows these values, and nothing of how they change. */
  start({ x, y, z }: Place, { yaw, pitch, roll }: Rotation): void {
    [x, y, z, yaw, pitch, roll].forEach((value, field) => this.#set(field, value));
    this.#forget(ALL_PARTS);
    this.#set(STRIDE, 1);
    this.#set(AGE, UNSEEN);
    this.#set(RESTING, ALL_PARTS & ~PARTS[X]!);
    this.#set(QUIET, PARTS[PITCH]! | PARTS[ROLL]!);
  }

  /** How many versions a change spans. */
  get stride(): number {
    return this.#get(STRIDE);
  }

  set stride(versions: number) {
    if (versions < 1 || versions > 255) throw new MalformedError("a stride is not from 1 to 255");
    this.#set(STRIDE, versions);
  }

  get isSteered(): boolean {
    return this.#get(AGE) === STEERED;
  }

  /** Reads by how much the stride changes. */
  readStride(from: BitReader): void {
    const coded = from.number(this.#get(AGE) === UNSEEN || this.stride > 4 ? 4 : 0);
    this.stride += coded % 2 ? (coded + 1) / 2 : -coded / 2 - 1;
  }

  place(): Place {
    return { x: this.#get(X), y: this.#get(Y), z: this.#get(Z) };
  }

  rotation(): Rotation {
    return { yaw: this.#get(YAW), pitch: this.#get(PITCH), roll: this.#get(ROLL) };
  }

  switchStyle(): void {
    this.#set(AGE, this.#get(AGE) === STEERED ? 1 : STEERED);
    this.#numbers.fill(0, this.#at + LAG, this.#at + SCALE);
  }

  /** Reads all that the server's copy has learnt. */
  readWhole(from: BitReader): void {
    this.stride = from.number(2) + 1;
    this.#set(AGE, from.bits(4));
    if (this.#get(AGE) > NOISE_GAINS.length && this.#get(AGE) !== STEERED) {
      throw new MalformedError("an insertion has a line of an impossible age");
    }
    this.#set(RESTING, 0);
    this.#set(QUIET, 0);
    for (let part = 1; part < ALL_PARTS; part *= 2) {
      const stillness = from.unary(2);
      if (stillness > 0) this.#set(RESTING, this.#get(RESTING) | part);
      if (stillness > 1) this.#set(QUIET, this.#get(QUIET) | part);
    }
    for (let field = X; field <= ROLL; field++) {
      if (this.#get(QUIET) & PARTS[field]!) continue;
      const likely = this.#get(SCALE + (field === Y ? X : field));
      this.#set(SCALE + field, (likely + from.signed(3)) & 127);
      this.#set(SPEED + field, wrap16(from.signed(SPEED_ORDERS[field]!)));
      if (this.isSteered || (field <= Y && this.#get(AGE) <= 1)) continue;
      this.#set(LAG + field, wrap16(from.signed(this.#order(field))));
    }
  }

  /** Reads one change. */
  readChange(from: BitReader, jolts: boolean, wakes: boolean): void {
    const asked = wakes ? this.#get(RESTING) : this.#get(RESTING) & ~this.#get(QUIET);
    let coded = ALL_PARTS & ~this.#get(RESTING);
    if (asked) {
      for (let part = 1; part < ALL_PARTS; part *= 2) {
        if (asked & part && from.flag()) coded |= part;
      }
      this.#forget(asked & ~coded);
    }
    this.#set(QUIET, ALL_PARTS & ~coded);
    this.#set(RESTING, ALL_PARTS);
    if (this.#get(AGE) === STEERED) this.#steer(from, coded);
    else this.#goStraight(from, coded, jolts || this.#get(AGE) === UNSEEN);
  }

  #get(index: number): number {
    return this.#numbers[this.#at + index]!;
  }

  #set(index: number, value: number): void {
    this.#numbers[this.#at + index] = value;
  }

  #forget(parts: number): void {
    for (let field = X; field <= ROLL; field++) {
      if (!(parts & PARTS[field]!)) continue;
      this.#set(SPEED + field, 0);
      this.#set(LAG + field, 0);
      this.#set(SCALE + field, FIRST_SCALES[field]!);
    }
  }

  #order(field: number): number {
    return this.#get(SCALE + field) >> 3;
  }

  #rescale(field: number, bits: number, sixteenths: number): void {
    const scale = this.#get(SCALE + field);
    this.#set(SCALE + field, scale + (((8 * Math.min(bits, 15) - scale) * sixteenths + 8) >> 4));
  }

  #expected(field: number): number {
    return this.#get(SPEED + field) * this.#get(STRIDE) + this.#get(LAG + field);
  }

  /** Adds a guess and its coded miss to a field, and returns what that comes to. */
  #move(field: number, guess: number, coded: number): number {
    const sum = (guess + signed(coded)) | 0;
    const delta = field >= YAW ? wrap16(sum) : sum;
    const value = (this.#get(field) + delta) | 0;
    this.#set(field, field >= YAW ? value & 0xffff : value);
    if (delta !== 0) this.#set(RESTING, this.#get(RESTING) & ~PARTS[field]!);
    return delta;
  }

  /** Takes a field's speed from this change alone. */
  #restart(field: number, quarters: number): void {
    this.#set(SPEED + field, short(quarters / this.#get(STRIDE)) | 0);
    this.#set(LAG + field, 0);
  }

  #goStraight(from: BitReader, coded: number, jolts: boolean): void {
    const age = this.#get(AGE);
    const startsLine = (coded & 1) !== 0 && jolts;
    const speedX = this.#get(SPEED + X);
    const speedY = this.#get(SPEED + Y);
    if (startsLine) {
      this.#startLine(from);
    } else if (coded & 1) {
      this.#set(AGE, Math.min(age + 1, NOISE_GAINS.length));
      this.#followLine(from, X, NOISE_GAINS[age - 1]!, SPEED_GAINS[age - 1]!);
      this.#followLine(from, Y, NOISE_GAINS[age - 1]!, SPEED_GAINS[age - 1]!);
    }
    for (let field = Z; field <= ROLL; field++) {
      if (!(coded & PARTS[field]!)) continue;
      if (field === YAW && startsLine && from.flag()) {
        const leap = from.bits(16);
        this.#move(YAW, whole(this.#expected(YAW)), leap);
        this.#restart(YAW, 0);
        if (age !== UNSEEN && this.stride > 1) this.#turnCorner(speedX, speedY, signed(leap));
      } else {
        this.#followLine(from, field, 9, 1);
      }
    }
  }

  /** Takes the old course, turned as the yaw was. */
  #turnCorner(x: number, y: number, angle: number): void {
    const sin = sine(angle);
    const cos = sine(angle + 16_384);
    this.#set(SPEED + X, wrap16((x * cos - y * sin + 2048) >> 12));
    this.#set(SPEED + Y, wrap16((x * sin + y * cos + 2048) >> 12));
  }

  /** Reads x and y at a jolt. */
  #startLine(from: BitReader): void {
    const age = this.#get(AGE);
    const pace = (Math.abs(this.#expected(X)) | Math.abs(this.#expected(Y))) >> 3;
    const order = age === UNSEEN ? 6 + width(this.#get(STRIDE)) : Math.max(width(pace), 9);
    for (let field = X; field <= Y; field++) {
      this.#restart(field, 4 * this.#move(field, whole(this.#expected(field)), from.number(order)));
      this.#set(SCALE + field, Math.min(this.#get(SCALE + field) + (age === 1 ? 4 : 0), 120));
    }
    this.#set(AGE, 1);
  }

  /** Reads a field, and moves its line toward the new value. */
  #followLine(from: BitReader, field: number, noiseGain: number, speedGain: number): void {
    const expected = this.#expected(field);
    const order = this.#order(field);
    const miss = from.number(order);
    const delta = this.#move(field, whole(expected), miss);
    if (width(miss) > order + SURPRISE_BITS) {
      this.#restart(field, field >= YAW && this.#get(AGE) === 1 ? 0 : 4 * delta);
    } else {
      const error = 4 * (whole(expected) + signed(miss)) - expected;
      const gain = (speedGain * ((4096 / this.#get(STRIDE)) | 0)) >> 6;
      this.#set(SPEED + field, wrap16(this.#get(SPEED + field) + ((gain * error + 2048) >> 12)));
      this.#set(LAG + field, wrap16((8 - noiseGain * error) >> 4));
    }
    this.#rescale(field, Math.min(width(miss), order + SURPRISE_BITS), 2);
  }

  #steer(from: BitReader, coded: number): void {
    // How much time has passed, in 1,024ths of a version. The faster axis tells it best.
    const even = 1024 * this.#get(STRIDE);
    let pace = even;
    if (coded & 1) {
      const faster = Math.abs(this.#get(SPEED + Y)) > Math.abs(this.#get(SPEED + X)) ? Y : X;
      const speed = this.#get(SPEED + faster);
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
    const miss = from.number(this.#order(scale));
    const guess = Math.floor((this.#get(SPEED + field) * pace + 2048) / 4096);
    const delta = this.#move(field, guess, miss);
    this.#rescale(scale, width(miss), 7);
    this.#restart(field, (field >= YAW ? 2 : 4) * delta);
    return delta;
  }
}
