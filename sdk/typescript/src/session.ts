import { Connection, platform, type Socket } from "./connection.js";
import { Dialer } from "./dialer.js";
import {
  ClosedError,
  FullError,
  MalformedError,
  type MeridianError,
  StoppedError,
} from "./errors.js";
import { Listeners, throwLater } from "./events.js";
import { type Close, NO_BYTES, type Notice, readNotice, type Welcome } from "./notices.js";
import { Outbox } from "./outbox.js";
import { Pulse } from "./pulse.js";
import { Reader } from "./reader.js";
import * as requests from "./requests.js";
import { Roster } from "./roster.js";
import { ObjectSet } from "./set.js";
import type { NewObject, Place, Scan, WorldObject } from "./world.js";

/** A Submit is cut at about this size, well under any server's limit on a message. */
const SUBMIT_BYTES = 32 * 1024;
/** A client with nothing to submit reports its answers read once it has read this many. */
const REPORT_EVERY_ANSWERS = 256;
/** The most reads and scans that are on a connection at once. */
const QUERY_WINDOW = 64;
const MAX_UNANSWERED = 1 << 16;

/** Where to connect, and as whom. */
export interface Options {
  /** Addresses such as `ws://127.0.0.1:7400`, tried in order. One is enough: it names others. */
  servers: readonly string[];
  /** The login token, where the cluster asks for one. */
  token?: string;
  /** The avatar to log in as, and to view from. Without one, the client only writes and reads. */
  avatar?: NewObject;
  /** The most that this viewer wants to be sent. The server has a default. */
  budgetBytesPerS?: number;
  /** How long to look for a server before ending with an `UnreachableError`. 30 s by default. */
  patienceMs?: number;
  /** Opens WebSockets some other way, for example to trust a private certificate in Node. */
  openSocket?(url: string): Socket;
}

/** The one connection that is read. */
interface Current {
  connection: Connection;
  pulse: Pulse;
  window: number;
  answersRead: number;
  answersReported: number;
  /** The last timestamp that was named on it. */
  timestamp?: Uint8Array;
}

/** One writer and its set, carried from connection to connection. */
export class Session {
  readonly listeners = new Listeners();
  readonly set = new ObjectSet({
    enter: (object) => this.listeners.tell("enter", object),
    update: (object, previous) => this.listeners.tell("update", object, previous),
    leave: (object) => this.listeners.tell("leave", object),
  });
  readonly changes = new Outbox<number>();
  readonly queries = new Outbox<WorldObject | Scan>();
  readonly avatar: number;
  /** Where the avatar was last sent, which chooses the server. */
  near?: Place;
  token: string;
  welcome?: Welcome;
  /** Whether the avatar's end was asked for, and is no error. */
  isLoggingOut = false;
  /** Who waits for the first welcome. */
  #caller?: { resolve(): void; reject(error: Error): void };
  #budgetBytesPerS: number;
  #floor = NO_BYTES;
  #flags = { throttled: false, pushedBack: false };
  #roster: Roster;
  #dialer: Dialer;
  #current?: Current;
  #isFlushDue = false;
  #end?: MeridianError;

  constructor(options: Options) {
    this.avatar = options.avatar?.id ?? 0;
    this.token = options.token ?? "";
    this.#budgetBytesPerS = options.budgetBytesPerS ?? 0;
    this.#roster = new Roster(options.servers);
    this.#dialer = new Dialer({
      roster: this.#roster,
      patienceMs: options.patienceMs ?? 30_000,
      giveUp: (error) => this.finish(error),
      open: (url) =>
        new Connection(url, options.openSocket ?? platform.openSocket, {
          opened: (connection) => this.#greet(connection),
          message: (connection, message) => this.#handleMessage(connection, message),
          broke: (connection, problem) => this.#drop(connection, problem),
        }),
    });
  }

  get url(): string | undefined {
    return this.#current?.connection.url;
  }

  /** Starts to connect, and resolves at the first welcome. */
  start(): Promise<void> {
    return new Promise((resolve, reject) => {
      if (this.#end) throw this.#end;
      this.#caller = { resolve, reject };
      this.#dialer.search();
    });
  }

  /** Queues a request. Those of one turn of the event loop are sent together. */
  ask<T>(outbox: Outbox<T>, subject: string, encode: (n: number) => requests.Encoded): Promise<T> {
    if (this.#end) throw this.#end;
    if (outbox.size >= MAX_UNANSWERED) {
      throw new FullError("too many requests are waiting for their answers; let some finish first");
    }
    if (!this.#isFlushDue) queueMicrotask(() => this.#flush());
    this.#isFlushDue = true;
    return outbox.push(subject, encode);
  }

  setBudget(bytesPerS: number): void {
    this.#budgetBytesPerS = bytesPerS;
    this.#current?.connection.send(requests.setBudget(bytesPerS));
  }

  /** Ends the session, and makes sure that somebody hears why. */
  finish(error: MeridianError): void {
    if (this.#end) return;
    const isAwaited = !!this.#caller || this.changes.size + this.queries.size > 0;
    this.#end = error;
    this.#dialer.stop();
    this.#hangUp();
    this.#caller?.reject(error);
    this.changes.rejectAll(error);
    this.queries.rejectAll(error);
    if (error instanceof StoppedError) return;
    if (this.listeners.has("error")) this.listeners.tell("error", error);
    else if (!isAwaited) throwLater(error);
  }

  #greet(connection: Connection): void {
    this.#dialer.handleOpened();
    const { token, avatar, near } = this;
    const ticket = this.welcome?.ticket ?? NO_BYTES;
    const nextSequence = this.changes.highestSent + 1;
    const { detours } = this.#dialer;
    connection.send(requests.hello({ token, ticket, avatar, near, detours, nextSequence }));
  }

  #handleMessage(connection: Connection, bytes: Uint8Array): void {
    try {
      const message = new Reader(bytes);
      const notice = readNotice(message);
      if (notice.servers.length > 0) this.#roster.learn(notice.servers);
      if (notice.welcome) this.#switchTo(connection, notice.welcome);
      if (this.#current?.connection === connection) this.#takeNews(this.#current, notice, message);
      // A listener may have closed the client by now.
      if (this.#end) return;
      if (notice.close) this.#takeClose(connection, notice.close);
      if (notice.redirect && !notice.close && this.#current?.connection !== connection) {
        this.#dialer.handleRedirect(connection, notice.redirect.url);
      }
      this.#flush();
    } catch (error) {
      if (!(error instanceof MalformedError)) throw error;
      this.finish(error);
    }
  }

  /**
   * The one moment at which reading moves to another connection. The floor and the set that the
   * Watch carries are final only because the old connection is never read again.
   */
  #switchTo(connection: Connection, welcome: Welcome): void {
    const silent = this.#dialer.isSearching ? this.#current?.pulse : undefined;
    const pulse = new Pulse(silent, () => this.#lose(connection.url, "it fell silent"));
    this.#dialer.handleWelcome(connection);
    this.#hangUp();
    this.#current = {
      connection,
      pulse,
      window: welcome.window,
      answersRead: 0,
      answersReported: 0,
    };
    this.welcome = welcome;
    this.changes.rewind();
    this.queries.rewind();
    connection.send(
      requests.watch({
        floor: this.#floor,
        held: this.set.resume(),
        budgetBytesPerS: this.#budgetBytesPerS,
        nextSequence: this.changes.highestSent + 1,
      }),
    );
    this.#caller?.resolve();
    this.#caller = undefined;
    this.listeners.tell("connected", connection.url);
    this.#takeFlags({ throttled: false, pushedBack: false });
  }

  #takeNews(current: Current, notice: Notice, frame: Reader): void {
    const wasSilent = this.#dialer.isSearching;
    current.pulse.hear();
    if (wasSilent) this.#dialer.handleWelcome(current.connection);
    if (notice.redirect) this.#dialer.startMove(notice.redirect.url);
    for (const answer of notice.answers) this.changes.answer(answer);
    for (const answer of [...notice.readings, ...notice.scans]) this.queries.answer(answer);
    current.answersRead += notice.answers.length;
    this.#floor = notice.floor ?? this.#floor;
    this.changes.timestamp = notice.timestamp?.slice() ?? this.changes.timestamp;

    if (wasSilent) this.listeners.tell("connected", current.connection.url);
    if (notice.stoppedRegions) this.listeners.tell("regionsStopped", notice.stoppedRegions);
    this.#takeFlags(notice);
    if (!frame.isDone) this.listeners.tell("frame", this.set.apply(frame));
  }

  #takeFlags(flags: Pick<Notice, "throttled" | "pushedBack">): void {
    for (const name of ["throttled", "pushedBack"] as const) {
      if (flags[name] !== !this.#flags[name]) continue;
      this.#flags[name] = !this.#flags[name];
      this.listeners.tell(name, this.#flags[name]);
    }
  }

  #takeClose(connection: Connection, { reason, isFinal, message, retryAfterMs }: Close): void {
    if (reason === "AVATAR_GONE" && this.isLoggingOut)
      return this.finish(new StoppedError(message));
    if (isFinal) return this.finish(new ClosedError(reason, message));
    if (reason === "BUSY" && !this.welcome)
      this.#dialer.waitForTurn(connection, message, retryAfterMs);
    else this.#drop(connection, message, retryAfterMs);
    this.listeners.tell("turnedAway", reason, retryAfterMs);
  }

  #drop(connection: Connection, problem: string, retryAfterMs = 0): void {
    if (this.#current?.connection === connection) {
      this.#hangUp();
      this.#lose(connection.url, problem, retryAfterMs);
    } else {
      this.#dialer.fail(connection, problem, retryAfterMs);
    }
  }

  #lose(url: string, problem: string, retryAfterMs = 0): void {
    this.#roster.blame(url, problem, retryAfterMs);
    if (this.#dialer.isSearching) return;
    this.#dialer.search();
    this.listeners.tell("lost");
  }

  #hangUp(): void {
    this.#current?.pulse.stop();
    this.#current?.connection.close();
    this.#current = undefined;
  }

  #flush(): void {
    this.#isFlushDue = false;
    const current = this.#current;
    if (!current) return;
    let batch: requests.Encoded[] = [];
    let batchBytes = 0;
    let named: Uint8Array | undefined;
    const submit = () => {
      current.connection.send(requests.submit(current.answersRead, batch, named));
      current.answersReported = current.answersRead;
      [batch, batchBytes, named] = [[], 0, undefined];
    };
    for (const { encoded, timestamp } of this.changes.take(current.window)) {
      if (timestamp !== current.timestamp) {
        if (batch.length > 0) submit();
        named = current.timestamp = timestamp;
      }
      batch.push(encoded);
      if ((batchBytes += encoded.length) >= SUBMIT_BYTES) submit();
    }
    const unreported = current.answersRead - current.answersReported;
    if (batch.length > 0 || unreported >= REPORT_EVERY_ANSWERS) submit();
    for (const { encoded } of this.queries.take(QUERY_WINDOW)) current.connection.send(encoded);
  }
}
