// A session's calls and sends. Unlike a change, none is ever put on a second connection.

import * as check from "./arguments.js";
import { account as accountName } from "./changes.js";
import type { Connection } from "./connection.js";
import { Dealings, type Outcome, type Request } from "./dealings.js";
import { FullError, TalkError } from "./errors.js";
import { throwLater } from "./events.js";
import type { Reader } from "./reader.js";
import * as requests from "./requests.js";

const MAX_BYTES = 4096;
/** The most that are on a connection at once. */
const WINDOW = 1024;
const MAX_UNANSWERED = 1 << 16;
/** A call waits this long for earlier ones during a move, as it does on a server. Their replies may be waiting for it. */
const LONGEST_HOLD_MS = 5000;

/** A player's call, as a service gets it. */
export interface Call {
  /** The `sub` of the caller's token. It is empty in a world without tokens. */
  readonly account: string;
  /** The avatar that the caller views from. */
  readonly avatar: number | undefined;
  readonly payload: Uint8Array;
}

/** Answers a call with up to 4,096 bytes. They are copied at once, but a promise's must not be altered. */
export type CallHandler = (call: Call) => Uint8Array | Promise<Uint8Array>;

/** Whom a message is for. */
export type Addressee = { readonly account: string } | { readonly avatar: number };

/** What a notice says of calls and messages. */
export interface Heard {
  outcome?: Outcome;
  called?: Call & { id: number };
  message?: Uint8Array;
  probe?: boolean;
}

interface Move {
  transfer?: Uint8Array;
  isLeaving?: boolean;
}

export class Talk<Redirect extends Move> {
  #lastRequest = 0;
  #unsent = new Map<number, Request>();
  #handler?: CallHandler;
  #takesCalls = false;
  #current?: Dealings;
  /** Also those of connections that the session has left on a Redirect, until they are over. */
  #dealings = new Map<Connection, Dealings>();
  /** A move that waits until nothing is in flight, since the answers come on this connection. */
  #deferred?: Redirect;
  #heldSince?: number;
  /** Requests up to this one have waited long enough. */
  #lastReleased = 0;

  get size(): number {
    let size = this.#unsent.size;
    for (const { inFlight } of this.#dealings.values()) size += inFlight.size;
    return size;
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

  /** This connection is the session's from now on. */
  switchTo(connection: Connection): void {
    [this.#current, this.#deferred] = [new Dealings(connection), undefined];
    this.#dealings.set(connection, this.#current);
    this.#repeatOffer();
  }

  /** The session has left a connection on a Redirect. Calls `onOver` once nothing is open on it. */
  retire(connection: Connection, onOver: () => void): void {
    this.#dealings.get(connection)?.retire(onOver);
  }

  awaitsOutcome(connection: Connection): boolean {
    return Boolean(this.#dealings.get(connection)?.inFlight.size);
  }

  close(connection: Connection): void {
    const dealings = this.#dealings.get(connection);
    this.#dealings.delete(connection);
    if (dealings === this.#current) this.#current = this.#deferred = undefined;
    void dealings?.close();
  }

  /** Closes every connection, and resolves once the last replies have gone. */
  async end(error: Error): Promise<void> {
    const closed = [...this.#dealings.values()].map((it) => it.close(error));
    for (const request of this.#unsent.values()) request.reject(error);
    this.#unsent.clear();
    this.#dealings.clear();
    await Promise.all(closed);
  }

  /** Whether a new one could overtake an earlier one, or keep the session on a server that is leaving. */
  get #isHolding(): boolean {
    for (const it of this.#dealings.values())
      if (it !== this.#current && it.inFlight.size > 0 && !it.isOverdue) return true;
    return Boolean(this.#deferred?.isLeaving);
  }

  #reviewHold(now: number): void {
    this.#heldSince = this.#isHolding ? (this.#heldSince ?? now) : undefined;
    if (now - (this.#heldSince ?? now) < LONGEST_HOLD_MS) return;
    [this.#heldSince, this.#lastReleased] = [now, this.#lastRequest];
    for (const it of this.#dealings.values()) it.isOverdue = it !== this.#current;
  }

  flush(): void {
    const current = this.#current;
    if (!current || this.#unsent.size === 0) return;
    const last = this.#isHolding ? this.#lastReleased : this.#lastRequest;
    for (const [number, request] of this.#unsent) {
      if (current.inFlight.size >= WINDOW || number > last) return;
      this.#unsent.delete(number);
      current.ask(number, request);
    }
  }

  /**
   * Returns the redirect that is to be followed now, which may be an earlier one. A transfer waits
   * for the outcomes, since it silences the old connection. It is called for every message, so four
   * times a second at least.
   */
  dueRedirect(fresh: Redirect | undefined, now: number): Redirect | undefined {
    const redirect = fresh ?? this.#deferred;
    const isDue = !this.#current?.inFlight.size || !redirect?.transfer;
    this.#deferred = isDue ? undefined : redirect;
    this.#reviewHold(now);
    return isDue ? redirect : undefined;
  }

  hear(connection: Connection, { outcome, called, probe }: Heard): void {
    const dealings = this.#dealings.get(connection);
    if (probe) this.#repeatOffer();
    if (outcome) dealings?.settle(outcome);
    if (!called) return;
    const { id, ...call } = called;
    void dealings?.reply(id, () => this.#answer(call));
  }

  async #answer(call: Call): Promise<Uint8Array | undefined> {
    try {
      const reply = this.#handler?.(call);
      // The next call's handler may run before any `await` here ends, and fill the same buffer.
      return new Uint8Array(checked(ArrayBuffer.isView(reply) ? reply : await reply));
    } catch (error) {
      // A player chooses the payload, so one that makes the handler throw must not end the service.
      reportFailure(error);
      return undefined;
    }
  }

  /** A former connection needs signs of life too, and after a transfer no probe asks for them. */
  #repeatOffer(): void {
    if (!this.#handler) return;
    for (const it of this.#dealings.values()) it.offer(this.#takesCalls && it === this.#current);
  }
}

/** Checks whom a caller has named. */
export function addressee(to: Addressee): Addressee {
  const fields: { account?: unknown; avatar?: unknown } = to;
  const { account, avatar } = check.record("the addressee", fields, ["account", "avatar"]);
  // In a world without tokens, a player's account is empty.
  if (avatar === undefined)
    return { account: account === "" ? "" : accountName("account", account) };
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

function reportFailure(error: unknown): void {
  const { console } = globalThis as { console?: { error(...details: unknown[]): void } };
  if (console) console.error("a handler of calls failed:", error);
  else throwLater(error);
}
