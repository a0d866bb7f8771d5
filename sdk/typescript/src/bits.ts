// The codes of packed frames. docs/reference/frames.md defines them.

import { MalformedError } from "./errors.js";
import { signed } from "./reader.js";

/** A code has at most so many zeros. No number of 32 bits needs as many. */
const MOST_ZEROS = 36;
/** Each of its first so many zeros adds `2 ** order`, and each later one doubles the range. */
const RICE_STEPS = 3;
/** A peek has at least so many bits. */
const PEEKED = 24;

/** How many bits a number below 2^32 has, without its leading zeros. */
export function width(value: number): number {
  return 32 - Math.clz32(value);
}

/** Reads bits, lowest first. Past the end it reads zeros, which `check` then refuses. */
export class BitReader {
  readonly #bytes: DataView;
  readonly #length: number;
  #at = 0;

  constructor(bytes: Uint8Array) {
    this.#bytes = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
    this.#length = bytes.length;
  }

  /** Whether a whole byte's worth of bits is left. */
  get hasByte(): boolean {
    return this.#at + 8 <= 8 * this.#length;
  }

  /** Fails if more has been read than there is. Returns how many whole bytes are left. */
  check(): number {
    const begun = (this.#at + 7) >>> 3;
    if (begun > this.#length) throw new MalformedError("a frame ends in mid-symbol");
    return this.#length - begun;
  }

  /** Goes on from where so many bytes are left. */
  seekFromEnd(bytes: number): void {
    this.#at = 8 * (this.#length - bytes);
  }

  flag(): boolean {
    return this.bits(1) === 1;
  }

  bits(count: number): number {
    if (count > PEEKED) return this.#manyBits(count);
    const value = this.#peek() & ((1 << count) - 1);
    this.#at += count;
    return value;
  }

  /** So many zeros and a one, or `most` zeros alone, which are at most 24. */
  unary(most: number): number {
    const zeros = trailingZeros(this.#peek() | (1 << most));
    this.#at += zeros < most ? zeros + 1 : most;
    return zeros;
  }

  number(order: number): number {
    const word = this.#peek();
    const zeros = trailingZeros(word | (1 << PEEKED));
    const taken = Math.min(zeros, RICE_STEPS);
    const count = order + zeros - taken;
    if (zeros + count >= PEEKED) return this.#longNumber(order);
    this.#at += zeros + 1 + count;
    return ((word >>> (zeros + 1)) & ((1 << count) - 1)) + (1 << count) + ((taken - 1) << order);
  }

  signed(order: number): number {
    return signed(this.number(order));
  }

  /** An id or a version. */
  long(least: number): number {
    return this.bits(least + 4 * this.unary((64 - least) >> 2));
  }

  #manyBits(count: number): number {
    return unboxed(this.bits(PEEKED) + this.bits(count - PEEKED) * 2 ** PEEKED);
  }

  #longNumber(order: number): number {
    let zeros = this.unary(PEEKED);
    if (zeros === PEEKED) zeros += this.unary(MOST_ZEROS - PEEKED);
    const taken = Math.min(zeros, RICE_STEPS);
    const count = order + zeros - taken;
    const value = this.bits(count) + 2 ** count + (taken - 1) * 2 ** order;
    if (value < 2 ** 32) return unboxed(value);
    this.check();
    throw new MalformedError("a coded number is over 32 bits");
  }

  #peek(): number {
    const at = this.#at >>> 3;
    const word = at + 4 <= this.#length ? this.#bytes.getInt32(at, true) : this.#lastWord(at);
    return (word >> (this.#at & 7)) & ((1 << PEEKED) - 1);
  }

  #lastWord(at: number): number {
    let word = 0;
    for (let last = this.#length - 1; last >= at; last--)
      word = (word << 8) | this.#bytes.getUint8(last);
    return word;
  }
}

/**
 * The same number, as a small integer if it is one. Once one object has been given the result of
 * floating-point arithmetic, V8 allocates that field apart in all objects.
 */
function unboxed(value: number): number {
  return value < 2 ** 30 ? value | 0 : value;
}

function trailingZeros(word: number): number {
  return 31 - Math.clz32(word & -word);
}
