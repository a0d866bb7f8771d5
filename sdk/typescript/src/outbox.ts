import { MalformedError, type Refusal, RefusedError } from "./errors.js";
import type { Answer } from "./notices.js";
import { type Encoded, sizeOf } from "./requests.js";

/** The most moves that one may stand for. */
const MAX_REPLACED = 255;
/**
 * A request is dated as it is sent, so it must not then wait long in a socket. A link of 100 kbit/s
 * carries these in 84 s, which is well within the retry limit.
 */
const MAX_UNREAD_BYTES = 1 << 20;

interface Waiting<T> {
  number: number;
  /** The numbers of the moves that it stands for, in rising order. */
  replaced: number[];
  encoded: Encoded;
  subject: string;
  /** Whether what is saved for an avatar will do in place of an object. */
  takesSaved: boolean;
  /** The last one that had been read when it was first sent. */
  timestamp?: Uint8Array;
  /** Whether it has been on an earlier connection. */
  isResent: boolean;
  /** How many bytes had been sent, once it was. */
  sentThrough?: number;
  resolve(value: T): void;
  reject(error: Error): void;
}

/** Numbered requests of one kind, kept until answered, to be sent again on each new connection. */
export class Outbox<T> {
  /** The last timestamp that a server sent. */
  timestamp?: Uint8Array;
  #numbers: { last: number };
  #lastNumberSent = 0;
  #inFlight = new Map<number, Waiting<T>>();
  #unsent = new Map<number, Waiting<T>>();
  /** Moves that go only as numbers, with the move that stands for them. */
  #replaced = new Map<number, Waiting<T>>();
  #replacedInFlight = 0;
  #sentBytes = 0;
  /** A server reads in order, so an answer shows that all earlier requests have been read. */
  #readBytes = 0;

  /** Its requests have other numbers than those of a `sibling`. */
  constructor(sibling?: Outbox<T>) {
    this.#numbers = sibling ? sibling.#numbers : { last: 0 };
  }

  get size(): number {
    return this.#inFlight.size + this.#unsent.size + this.#replaced.size;
  }

  get hasReplaced(): boolean {
    return this.#replaced.size > 0;
  }

  /** The number of the newest request. */
  get lastNumber(): number {
    return this.#numbers.last;
  }

  /** Whether a server may have acted on a request. */
  hasSent(number: number): boolean {
    return number <= this.#lastNumberSent;
  }

  /** Keeps what `encode` makes from the next number. `subject` names it in a refusal. */
  push(subject: string, encode: (number: number) => Encoded, takesSaved = false): Promise<T> {
    const number = ++this.#numbers.last;
    return new Promise((resolve, reject) => {
      const encoded = encode(number);
      const waiting = {
        number,
        replaced: [],
        encoded,
        subject,
        takesSaved,
        isResent: false,
        resolve,
        reject,
      };
      this.#unsent.set(number, waiting);
    });
  }

  /** Has the newest request stand for an `earlier` one, unless that has been sent or stands for too many. */
  replace(earlier: number): void {
    const [old, newest] = [this.#unsent.get(earlier), this.#unsent.get(this.lastNumber)];
    if (!old || !newest || this.hasSent(earlier) || old.replaced.length >= MAX_REPLACED) return;
    [newest.replaced, old.replaced, old.encoded] = [old.replaced, [], []];
    newest.replaced.push(earlier);
    this.#unsent.delete(earlier);
    this.#replaced.set(earlier, old);
  }

  /** The requests to send now, in order, so that at most `window` are in flight. */
  *take(window: number): Generator<Omit<Waiting<T>, "resolve" | "reject">> {
    for (const [number, waiting] of this.#unsent) {
      if (this.#inFlight.size + this.#replacedInFlight + waiting.replaced.length >= window) return;
      if (this.isBackedUp) return;
      waiting.sentThrough = this.#sentBytes += sizeOf(waiting.encoded);
      this.#replacedInFlight += waiting.replaced.length;
      this.#unsent.delete(number);
      this.#inFlight.set(number, waiting);
      this.#lastNumberSent = Math.max(this.#lastNumberSent, number);
      waiting.timestamp ??= this.timestamp;
      yield waiting;
    }
  }

  /** How many connections it has been sent on. */
  attempts = 0;

  /** Starts again from the oldest unanswered request, for a new connection. */
  rewind(): void {
    this.attempts++;
    for (const waiting of this.#inFlight.values()) waiting.isResent = true;
    this.#unsent = new Map([...this.#inFlight, ...this.#unsent]);
    this.#inFlight.clear();
    this.#replacedInFlight = 0;
    this.#readBytes = this.#sentBytes;
  }

  /** Whether so much may be unread that no more is sent. */
  get isBackedUp(): boolean {
    return this.#sentBytes - this.#readBytes >= MAX_UNREAD_BYTES;
  }

  get inFlight(): number {
    return this.#inFlight.size;
  }

  /** Returns what to call once the server is known to have read all that has been sent so far. */
  mark(): () => void {
    const sentBytes = this.#sentBytes;
    return () => (this.#readBytes = Math.max(this.#readBytes, sentBytes));
  }

  /** The connection's Hello was refused, so what has been on no other is as good as unsent. */
  recall(): void {
    const recalled = [...this.#inFlight].filter(([, waiting]) => !waiting.isResent);
    for (const [number, waiting] of recalled) {
      this.#inFlight.delete(number);
      this.#lastNumberSent = Math.min(this.#lastNumberSent, number - 1);
      waiting.timestamp = undefined;
    }
    this.#unsent = new Map([...recalled, ...this.#unsent]);
  }

  isInFlight(number: number): boolean {
    return this.#inFlight.has(number);
  }

  answer({ number, outcome, explanation, saved, part }: Answer<T>): void {
    const waiting = this.#inFlight.get(number) ?? this.#replaced.get(number);
    if (!waiting) throw new MalformedError("an answer names a request that is not waiting for one");
    this.#inFlight.delete(number);
    this.#readBytes = Math.max(this.#readBytes, waiting.sentThrough ?? 0);
    if (this.#replaced.delete(number)) this.#replacedInFlight--;
    if (saved && waiting.takesSaved) waiting.resolve(saved);
    else if (isRefusal(outcome))
      waiting.reject(new RefusedError(outcome, waiting.subject, explanation, part));
    else waiting.resolve(outcome);
  }

  rejectAll(error: Error): void {
    this.rewind();
    for (const waiting of [...this.#replaced.values(), ...this.#unsent.values()])
      waiting.reject(error);
    this.#replaced.clear();
    this.#unsent.clear();
  }
}

function isRefusal(outcome: unknown): outcome is Refusal {
  return typeof outcome === "string";
}
