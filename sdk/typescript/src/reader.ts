import { MalformedError } from "./errors.js";
import * as utf8 from "./utf8.js";

/** The signed number that a varint stands for, whose sign is in its lowest bit. */
export function signed(varint: number): number {
  return (varint >>> 1) ^ -(varint & 1);
}

/** The number nearest to `held` whose low `bits` are those of `sent`. */
export function nearest(held: number, sent: number, bits: number): number {
  return held + (((sent - held) << (32 - bits)) >> (32 - bits));
}

/** Reads the numbers that frames and Protobuf messages are made of. It never reads past the end. */
export class Reader {
  #bytes: Uint8Array;
  #at = 0;

  constructor(bytes: Uint8Array) {
    this.#bytes = bytes;
  }

  get isDone(): boolean {
    return this.#at === this.#bytes.length;
  }

  get bytesLeft(): number {
    return this.#bytes.length - this.#at;
  }

  u8(): number {
    const byte = this.#bytes[this.#at++];
    if (byte === undefined) throw new MalformedError("a message ends in mid-number");
    return byte;
  }

  u16(): number {
    return this.u8() | (this.u8() << 8);
  }

  u24(): number {
    return this.u16() | (this.u8() << 16);
  }

  /** Multiplies rather than shifts, since ids and versions run to 2^53. */
  varint(): number {
    for (let value = 0, scale = 1; scale < 2 ** 70; scale *= 0x80) {
      const byte = this.u8();
      value += (byte & 0x7f) * scale;
      if (byte < 0x80) return value;
    }
    throw new MalformedError("a varint is over ten bytes long");
  }

  /** So many bytes, or else a length and that many. They are copied, so the message can be freed. */
  bytes(length = this.varint()): Uint8Array {
    this.skip(length);
    return this.#bytes.slice(this.#at - length, this.#at);
  }

  /** All that is left, without a copy. */
  rest(): Uint8Array {
    return this.#take(this.#bytes.length - this.#at);
  }

  /** All that is left, which is then still to be read. */
  ahead(): Uint8Array {
    return this.#bytes.subarray(this.#at);
  }

  skip(length: number): void {
    if (length > this.bytesLeft) throw new MalformedError("a message is cut short");
    this.#at += length;
  }

  string(): string {
    return utf8.decode(this.#take(this.varint()));
  }

  /** A length, and a reader of that many bytes. */
  nested(): Reader {
    return new Reader(this.#take(this.varint()));
  }

  /** A packed run of varints. */
  varints(): number[] {
    const run = this.nested();
    const values = [];
    while (!run.isDone) values.push(run.varint());
    return values;
  }

  /** Reads a length and a Protobuf message, by field number. Unknown fields are skipped. */
  fields(readers: Record<number, (field: Reader) => unknown>): void {
    for (const message = this.nested(); !message.isDone;) {
      const tag = message.varint();
      const read = readers[tag >>> 3];
      if (read) read(message);
      else message.#skip(tag & 7);
    }
  }

  #skip(wireType: number): void {
    if (wireType === 0) this.varint();
    else if (wireType === 2) this.#take(this.varint());
    else this.#take(wireType === 1 ? 8 : 4);
  }

  #take(length: number): Uint8Array {
    this.skip(length);
    return this.#bytes.subarray(this.#at - length, this.#at);
  }
}
