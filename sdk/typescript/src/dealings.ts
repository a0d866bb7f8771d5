import type { Connection } from "./connection.js";
import { failureOf, MalformedError, TalkError } from "./errors.js";
import * as requests from "./requests.js";

/** How long a service has to answer a call. */
const CALL_LIFE_MS = 30_000;
/** Calls that were on their way when a service withdrew its offer have all come after this long. */
const LAST_CALLS_MS = 1000;

export interface Request {
  encoded: requests.Encoded;
  resolve(payload: Uint8Array): void;
  reject(error: Error): void;
}

export interface Outcome {
  request: number;
  failure: number;
  payload: Uint8Array;
}

/** The calls and sends that are open on one connection. Their answers can take no other. */
export class Dealings {
  /** The session's own calls and sends. */
  readonly inFlight = new Map<number, Request>();
  /** Whether new calls and sends have waited long enough for those. */
  isOverdue = false;
  /** How many calls it has yet to answer. */
  #owed = 0;
  #lastCall = 0;
  #hasOffered = false;
  /** Once the session has left the connection: what may still come or go on it, as time passes. */
  #time: "forCalls" | "forReplies" | "up" = "forCalls";
  #timers: ReturnType<typeof setTimeout>[] = [];
  #onOver?: () => void;

  constructor(readonly connection: Connection) {}

  offer(takesCalls: boolean): void {
    this.#hasOffered = true;
    this.connection.send(requests.offer(takesCalls));
  }

  ask(number: number, request: Request): void {
    this.inFlight.set(number, request);
    this.connection.send(request.encoded);
  }

  settle({ request: number, failure, payload }: Outcome): void {
    const request = this.inFlight.get(number);
    if (!request) throw new MalformedError("an outcome names a call or send that awaits none");
    this.inFlight.delete(number);
    if (failure) request.reject(new TalkError(failureOf(failure)));
    else request.resolve(payload);
    this.#review();
  }

  /** Answers a call with what `work` gives. Without that, the caller is told that no answer will come. */
  async reply(call: number, work: () => Promise<Uint8Array | undefined>): Promise<void> {
    this.#owed++;
    this.#lastCall = call;
    this.connection.send(requests.reply(call, await work()));
    this.#owed--;
    this.#review();
  }

  /** The session has left the connection on a Redirect. Calls `onOver` once nothing is open on it. */
  retire(onOver: () => void): void {
    this.#onOver = onOver;
    const after = (ms: number, time: "forReplies" | "up") =>
      setTimeout(() => {
        this.#time = time;
        this.#review();
      }, ms);
    this.#timers = [after(LAST_CALLS_MS, "forReplies"), after(LAST_CALLS_MS + CALL_LIFE_MS, "up")];
    this.#review();
  }

  /** Closes the connection, so what is in flight on it gets no answer. */
  async close(error?: Error): Promise<void> {
    this.#onOver = undefined;
    for (const timer of this.#timers) clearTimeout(timer);
    for (const request of this.inFlight.values())
      request.reject(error ?? new TalkError("INTERRUPTED"));
    this.inFlight.clear();
    if (!this.#hasOffered) return this.connection.close();
    if (error) this.connection.send(requests.lastOffer(this.#lastCall));
    await this.connection.closeGently();
  }

  #review(): void {
    const isServing = this.#time === "forCalls" ? this.#hasOffered : this.#owed > 0;
    if (this.#time === "up" || (!isServing && this.inFlight.size === 0)) this.#onOver?.();
  }
}
