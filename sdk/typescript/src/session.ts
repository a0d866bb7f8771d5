import { Clock, STALE_AFTER_MS } from "./clock.js";
import { Connection, platform } from "./connection.js";
import { Dialer, HEAD_START_MS } from "./dialer.js";
import {
  ClosedError,
  FullError,
  MalformedError,
  type MeridianError,
  StoppedError,
} from "./errors.js";
import { Listeners, throwLater } from "./events.js";
import { Guard, GUARD_REQUEST } from "./guard.js";
import { type Close, NO_BYTES, type Notice, readNotice, type Redirect } from "./notices.js";
import type { Options } from "./options.js";
import type { JournalEntry } from "./journal-entries.js";
import { Outbox } from "./outbox.js";
import { Pieces } from "./pieces.js";
import { OwnPrivate } from "./properties.js";
import { Pulse } from "./pulse.js";
import { Reader } from "./reader.js";
import * as requests from "./requests.js";
import { Roster } from "./roster.js";
import { Sender } from "./sender.js";
import { ObjectSet } from "./set.js";
import { Spare } from "./spare.js";
import { type Addressee, Talk } from "./talk.js";
import { Transfer } from "./transfer.js";
import type { Change, Place, Scan, World, WorldObject } from "./world.js";

const MAX_UNANSWERED = 1 << 16;

/** The one connection that is read. */
interface Current {
  connection: Connection;
  pulse: Pulse;
  spare?: Spare;
  sender: Sender;
  pieces: Pieces;
  /** The one that its Hello had. */
  token: string;
  heardAt: number;
  isWelcomed?: boolean;
  /**
   * Whether it has gone unread for so long, as in a sleep, that its timestamps can't be used. It is
   * still read for its answers, but is sent no requests, and is replaced even if it speaks.
   */
  isStale: boolean;
}

/** One writer and its set, carried from connection to connection. */
export class Session {
  readonly listeners = new Listeners();
  readonly set = new ObjectSet({
    enter: (object) => this.listeners.tell("enter", object),
    update: (object, previous) => this.listeners.tell("update", object, previous),
    leave: (object) => this.listeners.tell("leave", object),
    event: (id, payload) => this.listeners.tell("event", id, payload),
    dropped: (count) => this.listeners.tell("dropped", count),
    settings: (settings) => this.listeners.tell("settings", settings),
  });
  readonly ownPrivate = new OwnPrivate();
  readonly changes = new Outbox<number>();
  readonly queries = new Outbox<WorldObject | Scan | JournalEntry[]>();
  /** A parcel, a ban or a deal may wait as long as a region has stopped, so none takes a read's place. */
  readonly rulings = new Outbox(this.queries);
  readonly talk = new Talk<Redirect>();
  readonly guard = new Guard();
  readonly avatar: number;
  /** Where the avatar was last sent, which tells a new server where to look for it. */
  near?: Place;
  world?: World;
  /** The number of the change that logs in, and the version that it made, once there are such. */
  loginNumber = Infinity;
  loginVersion = Infinity;
  /** Whether the avatar's end was asked for, and is no error. */
  isLoggingOut = false;
  /** Once it has ended: resolves when its last replies have gone. */
  closed?: Promise<void>;
  /** Who waits for the first welcome. */
  #callers: { resolve(world: World): void; reject(error: Error): void }[] = [];
  /** Ends each pause that is under way. */
  #sleepers = new Set<(error: Error) => void>();
  /** How many loops over a journal will get the session's end as an error. */
  followers = 0;
  #token: string;
  #budgetBytesPerS: number;
  #spendsBudget: boolean;
  #lessDetail: boolean;
  #framesPerS: number;
  #ticket?: Uint8Array;
  #floor = NO_BYTES;
  #flags = { throttled: false, pushedBack: false };
  #clock = new Clock();
  #roster: Roster;
  #dialer: Dialer;
  #current?: Current;
  /** Those that it has left on a Redirect. They are read only for their calls, until those are over. */
  #former = new Map<Connection, Current>();
  #transfer?: Transfer;
  #isFlushDue = false;
  #end?: MeridianError;

  constructor(options: Options) {
    this.avatar = (options.avatar ?? options.subscription)?.id ?? 0;
    this.#token = options.token ?? "";
    this.#budgetBytesPerS = options.budgetBytesPerS ?? 0;
    this.#spendsBudget = options.spendsBudget ?? false;
    this.#lessDetail = options.lessDetail ?? false;
    this.#framesPerS = options.framesPerS ?? 0;
    this.#roster = new Roster(options.servers);
    this.#dialer = new Dialer({
      roster: this.#roster,
      clock: this.#clock,
      patienceMs: options.patienceMs ?? 30_000,
      giveUp: (error) => this.finish(error),
      open: (url) =>
        new Connection(url, options.openSocket ?? platform.openSocket, {
          message: (connection, message) => this.#handleMessage(connection, message),
          broke: (connection, problem) => this.#handleBreak(connection, problem),
        }),
    });
  }

  get url(): string | undefined {
    return this.#current?.connection.url;
  }

  /** Starts to connect, and resolves at the first welcome. */
  start(): Promise<World> {
    const welcome = this.firstWelcome();
    if (!this.#end) this.#dialer.search();
    return welcome;
  }

  /** Resolves once a server has described the world, which none has yet. */
  firstWelcome(): Promise<World> {
    return new Promise((resolve, reject) => {
      if (this.#end) throw this.#end;
      this.#callers.push({ resolve, reject });
    });
  }

  /** Waits, unless the session ends. */
  pause(ms: number): Promise<void> {
    return new Promise((resolve, reject) => {
      if (this.#end) throw this.#end;
      const timer = setTimeout(() => resolve(void this.#sleepers.delete(interrupt)), ms);
      const interrupt = (error: Error) => {
        clearTimeout(timer);
        reject(error);
      };
      this.#sleepers.add(interrupt);
    });
  }

  /** Queues a request. Those of one turn of the event loop are sent together. */
  ask<T>(
    outbox: Outbox<T>,
    subject: string,
    encode: (n: number) => requests.Encoded,
    takesSaved = false,
  ): Promise<T> {
    if (this.#end) throw this.#end;
    if (outbox.size >= MAX_UNANSWERED) {
      throw new FullError("too many requests are waiting for their answers; let some finish first");
    }
    this.#flushSoon();
    return outbox.push(subject, encode, takesSaved);
  }

  /** Queues a change. While the server is overloaded, a move may stand for the last one. */
  submit(change: Change): Promise<number> {
    this.guard.note(change);
    const answer = this.ask(this.changes, `object ${change.id}`, (n) => requests.change(n, change));
    const earlier = this.#current?.sender.merges.push(this.changes.lastNumber, change);
    if (earlier) this.changes.replace(earlier);
    return answer;
  }

  /** Sends a message to somebody, or else makes a call. */
  say(to: Addressee | undefined, payload: Uint8Array): Promise<Uint8Array> {
    if (this.#end) throw this.#end;
    this.#flushSoon();
    return this.talk.push(to, payload);
  }

  setBudget(bytesPerS: number): void {
    this.#budgetBytesPerS = bytesPerS;
    const request = requests.setBudget(
      bytesPerS,
      this.#spendsBudget,
      this.#lessDetail,
      this.#framesPerS,
    );
    this.#current?.connection.send(request);
  }

  setFrameRate(framesPerS: number): void {
    this.#framesPerS = framesPerS;
    this.setBudget(this.#budgetBytesPerS);
  }

  setLessDetail(lessDetail: boolean): void {
    this.#lessDetail = lessDetail;
    this.setBudget(this.#budgetBytesPerS);
  }

  setSpendsBudget(spends: boolean): void {
    this.#spendsBudget = spends;
    this.setBudget(this.#budgetBytesPerS);
  }

  setToken(token: string): void {
    this.#token = token;
    this.#current?.connection.send(requests.renew(token));
    for (const connection of this.#former.keys()) connection.send(requests.renew(token));
  }

  /** Ends the session, and makes sure that somebody hears why. */
  finish(error: MeridianError): void {
    if (this.#end) return;
    const outboxes = [this.changes, this.queries, this.rulings];
    const isAwaited =
      this.#callers.length + this.followers + this.talk.size > 0 ||
      outboxes.some((it) => it.size > 0);
    this.#end = error;
    this.closed = this.talk.end(error);
    this.#stopDialling();
    for (const it of [this.#current, ...this.#former.values()]) this.#hangUp(it);
    for (const caller of this.#callers.splice(0)) caller.reject(error);
    for (const interrupt of this.#sleepers) interrupt(error);
    for (const outbox of outboxes) outbox.rejectAll(error);
    if (error instanceof StoppedError) return;
    if (this.listeners.has("error")) this.listeners.tell("error", error);
    else if (!isAwaited) throwLater(error);
  }

  #handleMessage(connection: Connection, bytes: Uint8Array): void {
    if (this.#transfer?.isOn(connection)) return this.#transfer.keep(bytes);
    try {
      const message = new Reader(bytes);
      const notice = readNotice(message);
      if (this.#current?.connection === connection) this.#take(this.#current, notice, message);
      else if (this.#former.has(connection)) this.#takeFormer(connection, notice, message);
      else this.#takeGreeting(connection, notice);
      this.#flush();
    } catch (error) {
      if (!(error instanceof MalformedError)) throw error;
      this.finish(error);
    }
  }

  /** Takes the first message on a connection that was being dialled. */
  #takeGreeting(connection: Connection, { greeting, timestamp, close }: Notice): void {
    if (!greeting) return this.#dialer.fail(connection, close?.message ?? "it sent no Greeting");
    const current = this.#current;
    const isSpare = current?.spare?.isOpen && !this.#dialer.isSearching;
    if (isSpare) {
      const server = current.spare!.takeQuestion();
      if (server !== undefined) return connection.send(requests.askAfter(server));
      this.#roster.blame(current.connection.url, "another server found it gone");
    }
    const isRedirected = !isSpare && !this.#dialer.isSearching;
    if (!this.#dialer.acceptGreeting(connection)) return;
    this.changes.timestamp = timestamp;
    const [token, ticket] = [this.#token, (this.#ticket ??= greeting.ticket)];
    const { avatar, near } = this;
    connection.send(
      requests.hello({
        token,
        ticket,
        avatar,
        near,
        transfer: this.#transfer?.key,
        features: requests.FEATURES,
      }),
    );
    if (this.#transfer) return this.#transfer.connect(connection, token);
    if (avatar) connection.send(requests.watch({ floor: this.#floor, held: this.set.renumber() }));
    this.#switchTo(connection, token, isRedirected);
    if (isSpare && !this.#end) this.listeners.tell("lost");
  }

  /** Dials one server other than `silent`. If there is none, that may be a load balancer. */
  #dialSpare(silent: Connection): boolean {
    if (this.#dialer.isSearching) return false;
    // Only the silent server could finish a move that is under way.
    this.#stopDialling();
    this.#dialer.follow([this.#roster.choose([silent.url]) ?? silent.url]);
    return true;
  }

  /**
   * The one moment at which reading moves to another connection. The floor and the set that a
   * Watch carries are final only because no later frame of the old connection is read.
   */
  #switchTo(connection: Connection, token: string, isRedirected: boolean): void {
    const old = this.#current;
    const pulse = new Pulse(old?.pulse, () => {
      if (this.#current?.connection === connection) this.#lose(connection, "it fell silent");
      else if (this.talk.awaitsOutcome(connection)) this.#hangUp(this.#former.get(connection));
    });
    const sender = new Sender(connection, this.changes, this.queries, this.rulings);
    if (old && isRedirected) {
      old.spare?.stop();
      old.sender.report();
      this.#former.set(old.connection, old);
      this.talk.retire(old.connection, () => this.#hangUp(old));
    } else {
      this.#hangUp(old);
    }
    const [pieces, heardAt] = [new Pieces(), this.#clock.now()];
    this.#current = { connection, pulse, sender, pieces, token, heardAt, isStale: false };
    this.talk.switchTo(connection);
    if (
      this.#budgetBytesPerS > 0 ||
      this.#spendsBudget ||
      this.#lessDetail ||
      this.#framesPerS > 0
    ) {
      this.setBudget(this.#budgetBytesPerS);
    }
    this.#takeFlags({ throttled: false, pushedBack: false });
  }

  #takeFormer(connection: Connection, notice: Notice, rest: Reader): void {
    const former = this.#former.get(connection)!;
    former.pulse.hear(notice.maxSilenceMs);
    this.#takeTalk(connection, notice);
    const whole = notice.part && former.pieces.addPart(rest.rest(), notice.part.isLast);
    if (whole) this.#handleMessage(connection, whole);
    if (!notice.part) former.sender.reports.note(!rest.isDone, notice.report);
    if (notice.ping) connection.send(requests.pong(notice.ping));
    former.sender.report();
    if (notice.close) this.#hangUp(former);
  }

  #takeTalk(connection: Connection, { talk }: Notice): void {
    if (talk) this.talk.hear(connection, talk);
    if (talk?.message) this.listeners.tell("message", talk.message);
  }

  /** Takes a message on the current connection. */
  #take(current: Current, notice: Notice, frame: Reader): void {
    const { connection, pulse, sender, pieces } = current;
    const isStale = this.#checkStale(current);
    // That may have told a listener `lost`, and it may have closed the client.
    if (this.#end) return;
    const wasSilent = this.#dialer.isSearching && !isStale;
    current.heardAt = this.#clock.now();
    pulse.hear(notice.maxSilenceMs);
    const hadSpare = current.spare?.dismiss(current.heardAt) && !this.#dialer.isSearching;
    if (wasSilent || hadSpare) this.#dialer.stop();
    if (notice.welcome?.server !== undefined) {
      current.spare = new Spare(notice.welcome.server, () => this.#dialSpare(connection));
    }
    if (pulse.isSteady) current.spare?.start();
    if (notice.welcome) {
      ({ ticket: this.#ticket, world: this.world, window: sender.window } = notice.welcome);
      sender.takeFeatures(notice.welcome);
      this.guard.takeFeatures(connection, notice.welcome.features);
      current.isWelcomed = true;
    }
    sender.merges.credit = notice.credit ?? sender.merges.credit;
    for (const answer of notice.answers) {
      const { number, outcome } = answer;
      if (number === this.loginNumber && typeof outcome === "number") this.loginVersion = outcome;
      this.changes.answer(answer);
    }
    if (notice.readings.some((it) => it.number === GUARD_REQUEST)) sender.answerProbe();
    const scans = notice.scans.flatMap((page) => pieces.addPage(page) ?? []);
    for (const answer of [...notice.readings, ...scans]) {
      if (answer.number === GUARD_REQUEST) continue;
      (this.rulings.isInFlight(answer.number) ? this.rulings : this.queries).answer(answer);
    }
    sender.answersRead += notice.answers.length;
    if (notice.ping) connection.send(requests.pong(notice.ping));
    if (notice.servers.length > 0) this.#roster.learn(notice.servers);
    this.changes.timestamp = notice.timestamp ?? this.changes.timestamp;
    this.#floor = notice.floor ?? this.#floor;
    if (notice.renumber) this.set.renumber();

    const isServed = notice.welcome ? !isStale : wasSilent && !notice.close;
    if (isServed) this.#tellConnected(connection.url);
    if (notice.stoppedRegions) this.listeners.tell("regionsStopped", notice.stoppedRegions);
    this.#takeFlags(notice);
    if (notice.privateProperties && this.ownPrivate.take(notice.privateProperties)) {
      this.listeners.tell("privateProperties", this.ownPrivate.properties);
    }
    this.#takeTalk(connection, notice);
    if (notice.part) {
      const whole = pieces.addPart(frame.rest(), notice.part.isLast);
      if (whole && !this.#end) this.#handleMessage(connection, whole);
      return;
    }
    const hasFrame = !frame.isDone;
    if (hasFrame) this.listeners.tell("frame", this.set.apply(frame));
    sender.reports.note(hasFrame, notice.report);

    // A listener may have closed the client by now.
    if (this.#end) return;
    const redirect = this.talk.dueRedirect(notice.redirect, current.heardAt);
    if (notice.close) this.#takeClose(connection, notice.close);
    else if (notice.moved) this.#completeTransfer(connection);
    else if (redirect && !isStale) this.#follow(redirect);
  }

  #tellConnected(url: string): void {
    this.#dialer.handleServed(url);
    const { world } = this;
    if (world) for (const caller of this.#callers.splice(0)) caller.resolve(world);
    this.listeners.tell("connected", url);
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
    // The server may never have read the Renew. The next Hello has the new token.
    const hasNewerToken = reason === "TOKEN_EXPIRED" && this.#current?.token !== this.#token;
    if (isFinal && !hasNewerToken)
      return this.finish(
        this.guard.explain(connection, message) ?? new ClosedError(reason, message),
      );
    if (!this.#current?.isWelcomed) this.changes.recall();
    this.listeners.tell("turnedAway", reason, retryAfterMs);
    this.#handleBreak(connection, message, retryAfterMs);
  }

  #follow({ urls, transfer: key }: Redirect): void {
    const isUnderWay = this.#transfer || this.#dialer.isDialling;
    if (isUnderWay && key?.join() === this.#transfer?.key.join()) return;
    this.#stopDialling();
    this.#transfer = key && new Transfer(key, () => this.#stopDialling());
    this.#dialer.follow(urls);
  }

  #completeTransfer(old: Connection): void {
    const successor = this.#transfer?.end();
    this.#transfer = undefined;
    if (!successor) return this.#handleBreak(old, "the session moved to a connection that broke");
    const { connection, token, kept } = successor;
    if (token !== this.#token) connection.send(requests.renew(this.#token));
    this.#switchTo(connection, token, true);
    for (const message of kept) {
      if (this.#current?.connection === connection) this.#handleMessage(connection, message);
    }
  }

  #handleBreak(connection: Connection, problem: string, pauseMs = 0): void {
    if (this.#current?.connection === connection) {
      this.#hangUp(this.#current);
      this.#lose(connection, problem, pauseMs, HEAD_START_MS);
    } else if (this.#former.has(connection)) {
      this.#hangUp(this.#former.get(connection));
    } else if (this.#transfer?.isOn(connection)) {
      this.#stopDialling();
    } else {
      this.#dialer.fail(connection, problem);
    }
  }

  #lose({ url }: Connection, problem: string, pauseMs = 0, headStartMs = 0): void {
    this.#roster.blame(url, problem);
    if (this.#dialer.isSearching) return;
    const wasServed = this.#dialer.isServed;
    this.#stopDialling();
    this.#dialer.search(pauseMs, headStartMs);
    if (wasServed) this.listeners.tell("lost");
  }

  /** Closes every connection but the current one. */
  #stopDialling(): void {
    this.#dialer.stop();
    this.#transfer?.end()?.connection.close();
    this.#transfer = undefined;
  }

  #hangUp(it: Current | undefined): void {
    if (!it) return;
    it.pulse.stop();
    it.spare?.stop();
    this.talk.close(it.connection);
    this.#former.delete(it.connection);
    if (it === this.#current) this.#current = undefined;
  }

  #flushSoon(): void {
    if (!this.#isFlushDue) queueMicrotask(() => this.#flush());
    this.#isFlushDue = true;
  }

  #flush(): void {
    this.#isFlushDue = false;
    const current = this.#current;
    if (!current || this.#checkStale(current)) return;
    this.guard.sendOn(current.connection);
    current.sender.flush();
    // A call can't be sent twice, so it waits for the Welcome, which may never come. It also waits
    // while the connection moves, since its answer would come on the old one.
    if (current.isWelcomed && !this.#transfer && !this.#dialer.isSearching) this.talk.flush();
  }

  #checkStale(current: Current): boolean {
    if (!current.isStale && this.#clock.now() - current.heardAt > STALE_AFTER_MS) {
      current.isStale = true;
      this.#lose(current.connection, "it fell silent");
    }
    return current.isStale;
  }
}
