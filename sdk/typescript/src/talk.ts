// A session's calls and sends. Unlike a change, none is ever put on a second connection.

import * as check from "./arguments.js";
import type { Connection } from "./connection.js";
import { failureOf, FullError, MalformedError, TalkError } from "./errors.js";
import { throwLater } from "./events.js";
import type { Reader } from "./reader.js";
import * as requests from "./requests.js";

const MAX_BYTES = 4096;
/** The most that are on a connection at once. */
const WINDOW = 1024;
const MAX_UNANSWERED = 1 << 16;

/** A player's call, as a service gets it. */
export interface Call {
  /** The `sub` of the caller's token. It is empty in a world without tokens. */
  readonly account: string;
  /** The avatar that the caller views from. */
  readonly avatar: number | undefined;
  readonly payload: Uint8Array;
}

/** Answers a call with up to 4,096 bytes. */
export type CallHandler = (call: Call) => Uint8Array | Promise<Uint8Array>;

/** Whom a message is for. */
export type Addressee = { readonly account: string } | { readonly avatar: number };

/** What a notice says of calls and messages. */
export interface Heard {
  outcome?: { request: number; failure: number; payload: Uint8Array };
  called?: Call & { id: number };
  message?: Uint8Array;
  probe?: boolean;
}

interface Request {
  encoded: requests.Encoded;
  resolve(payload: Uint8Array): void;
  reject(error: Error): void;
}

interface Move {
  transfer?: Uint8Array;
  isLeaving?: boolean;
}

export class Talk<Redirect extends Move> {
  #lastRequest = 0;
  #unsent = new Map<number, Request>();
  #inFlight = new Map<number, Request>();
  #handler?: CallHandler;
  #takesCalls = false;
  #connection?: Connection;
  /** A move that waits until nothing is in flight, since the answers come on this connection. */
  #deferred?: Redirect;

  get size(): number {
    return this.#unsent.size + this.#inFlight.size;
  }

  /** Queues a message for somebody, or else a call. */
  push(to: Addressee | undefined, payload: Uint8Array): Promise<Uint8Array> {
    if (this.size >= MAX_UNANSWERED) {
      throw new FullError("too many calls and sends await their answers; let some finish first");
    }
    const request = this.#lastRequest + 1;
    const encoded = to
      ? requests.send(request, checked(payload), to)
      : requests.call(request, checked(payload));
    this.#lastRequest = request;
    return new Promise((resolve, reject) =>
      this.#unsent.set(request, { encoded, resolve, reject }),
    );
  }

  /** Has `handler` answer calls, and returns the function that stops new ones from coming. */
  offer(handler: CallHandler): () => void {
    [this.#handler, this.#takesCalls] = [handler, true];
    this.#repeatOffer();
    return () => {
      this.#takesCalls &&= this.#handler !== handler;
      this.#repeatOffer();
    };
  }

  /** Another connection is read from now on, or none. What was in flight gets no answer. */
  switchTo(connection: Connection | undefined): void {
    rejectAll(this.#inFlight, () => new TalkError("INTERRUPTED"));
    [this.#connection, this.#deferred] = [connection, undefined];
    this.#repeatOffer();
  }

  end(error: Error): void {
    for (const waiting of [this.#inFlight, this.#unsent]) rejectAll(waiting, () => error);
  }

  flush(): void {
    for (const [number, request] of this.#unsent) {
      if (!this.#connection || this.#inFlight.size >= WINDOW) return;
      this.#unsent.delete(number);
      this.#inFlight.set(number, request);
      this.#connection.send(request.encoded);
    }
  }

  /**
   * Returns the redirect that is to be followed now, which may be an earlier one. A server that is
   * failing can't be waited for, and one that is leaving only until it asks again.
   */
  dueRedirect(fresh: Redirect | undefined): Redirect | undefined {
    const isReminder = fresh?.isLeaving && this.#deferred?.isLeaving;
    const redirect = fresh ?? this.#deferred;
    const isDue = this.#inFlight.size === 0 || !redirect?.transfer || isReminder;
    this.#deferred = isDue ? undefined : redirect;
    return isDue ? redirect : undefined;
  }

  hear({ outcome, called, probe }: Heard): void {
    if (probe) this.#repeatOffer();
    if (called) void this.#answer(called);
    if (!outcome) return;
    const request = this.#inFlight.get(outcome.request);
    if (!request) throw new MalformedError("an outcome names a call or send that awaits none");
    this.#inFlight.delete(outcome.request);
    if (outcome.failure) request.reject(new TalkError(failureOf(outcome.failure)));
    else request.resolve(outcome.payload);
  }

  async #answer({ id, ...call }: Call & { id: number }): Promise<void> {
    const connection = this.#connection;
    let payload: Uint8Array | undefined;
    try {
      payload = checked(await this.#handler?.(call));
    } catch (error) {
      // A player chooses the payload, so one that makes the handler throw must not end the service.
      reportFailure(error);
    }
    if (connection === this.#connection) connection?.send(requests.reply(id, payload));
  }

  #repeatOffer(): void {
    if (this.#handler) this.#connection?.send(requests.offer(this.#takesCalls));
  }
}

/** Checks whom a caller has named. */
export function addressee(to: Addressee): Addressee {
  const fields: { account?: unknown; avatar?: unknown } = to;
  const { account, avatar } = check.record("the addressee", fields, ["account", "avatar"]);
  if (avatar === undefined) return { account: check.string("account", account) };
  if (account !== undefined) check.reject("the addressee", "has an account or an avatar, not both");
  const id = check.number("avatar", avatar);
  return Number.isSafeInteger(id) && id > 0 ? { avatar: id } : check.reject("avatar", "is no id");
}

export function readTalk(message: Reader): Heard {
  const heard: Heard = {};
  const payload: Uint8Array = new Uint8Array();
  message.fields({
    1: (field) => {
      const outcome = (heard.outcome = { request: 0, failure: 0, payload });
      field.fields({
        1: (field) => (outcome.request = field.varint()),
        2: (field) => (outcome.failure = field.varint()),
        3: (field) => (outcome.payload = field.bytes()),
      });
    },
    2: (field) => {
      const called = { id: 0, account: "", avatar: undefined as number | undefined, payload };
      field.fields({
        1: (field) => (called.id = field.varint()),
        2: (field) => (called.account = field.string()),
        3: (field) => (called.avatar = field.varint()),
        4: (field) => (called.payload = field.bytes()),
      });
      heard.called = called;
    },
    3: (field) => (heard.message = field.bytes()),
    4: (field) => (heard.probe = field.varint() !== 0),
  });
  return heard;
}

function checked(payload: unknown): Uint8Array {
  const bytes = check.bytes("the payload", payload);
  if (bytes.length > MAX_BYTES) throw new TalkError("TOO_LONG");
  return bytes;
}

function rejectAll(waiting: Map<number, Request>, error: () => Error): void {
  for (const request of waiting.values()) request.reject(error());
  waiting.clear();
}

function reportFailure(error: unknown): void {
  const { console } = globalThis as { console?: { error(...details: unknown[]): void } };
  if (console) console.error("a handler of calls failed:", error);
  else throwLater(error);
}
