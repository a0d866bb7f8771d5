import { type Clock, STALE_AFTER_MS } from "./clock.js";
import type { Connection } from "./connection.js";
import { UnreachableError } from "./errors.js";
import { hostOf, jittered, type Roster } from "./roster.js";

/** So many servers are dialled at once. No timer could tell a dead one from a distant one in time. */
const RACERS = 3;
/**
 * When a server ends its connections, all its clients call the others at once, and each call costs
 * those a handshake. So such a client dials one server, and the rest only after this long.
 */
export const HEAD_START_MS = 700;
/** While nobody answers, another attempt starts this often. */
const ANOTHER_AFTER_MS = 1000;
/** An attempt that has taken this long has failed. */
export const ATTEMPT_TIMEOUT_MS = 4000;
/**
 * A very slow link needs longer. So each time that the oldest attempt of a search runs out, the
 * next gets twice as long, up to this. The others don't, so that they can't crowd that link.
 */
const LONGEST_ATTEMPT_MS = 16_000;
/** A session that has no server is never so long between two looks, unless its device sleeps. */
const LONGEST_PAUSE_MS = 15_000;
/** Firefox opens one socket at a time to each IP address. One may keep others waiting this long. */
const TURN_MS = 700;
/**
 * Every browser opens one socket at a time to each URL, which may be a load balancer's. So the
 * first attempts there give way to later ones after so long. The rest keep their time.
 */
const TURNS_AT_ONE_URL_MS = [ANOTHER_AFTER_MS, 2 * ANOTHER_AFTER_MS];
/** How often a search looks for an address that is worth trying. */
const LOOK_EVERY_MS = 50;

type Timer = ReturnType<typeof setTimeout>;

interface DialerOptions {
  roster: Roster;
  clock: Clock;
  patienceMs: number;
  open(url: string): Connection;
  giveUp(error: UnreachableError): void;
}

/** Connections that have not been greeted yet: looking for any server, or following a Redirect. */
export class Dialer {
  #options: DialerOptions;
  /** Oldest first. */
  #attempts = new Map<Connection, { began: number; timeout: Timer }>();
  /** Without a search, the session has a server, and a failed attempt is not replaced. */
  #search?: Timer;
  /** Before this, a search dials one server at a time. */
  #raceStarts = -Infinity;
  /** Since when no server has welcomed the session. */
  #unservedSince?: number;
  #wasEverServed = false;
  #lookedAt = -Infinity;
  /** When the oldest attempt last had to give way. */
  #turnBegan = -Infinity;
  #turnsAtOneUrl = 0;
  #oldestAttemptMs = ATTEMPT_TIMEOUT_MS;

  constructor(options: DialerOptions) {
    this.#options = options;
  }

  get isSearching(): boolean {
    return this.#search !== undefined;
  }

  get isDialling(): boolean {
    return this.#attempts.size > 0;
  }

  /** Whether a server has taken the session since the last search began. */
  get isServed(): boolean {
    return this.#unservedSince === undefined;
  }

  /** Starts to look for any server, after a pause and some jitter. The first has a head start. */
  search(pauseMs = 0, headStartMs = 0): void {
    this.stop();
    const [now, waitMs] = [this.#options.clock.now(), jittered(pauseMs)];
    this.#unservedSince ??= now;
    this.#raceStarts = headStartMs > 0 ? now + waitMs + headStartMs : -Infinity;
    if (pauseMs > 0) this.#lookAfter(waitMs);
    else this.#look();
  }

  /** Dials the servers of a Redirect, in place of any earlier attempts. */
  follow(urls: readonly string[]): void {
    this.stop();
    for (const url of urls.slice(0, RACERS)) this.#open(url);
  }

  /** Drops every attempt, and stops looking. */
  stop(): void {
    for (const connection of this.#attempts.keys()) this.#drop(connection);
    clearTimeout(this.#search);
    this.#search = undefined;
  }

  /** Ends the race, unless the Greeting has lain unread through a sleep. The winner stays open. */
  acceptGreeting(winner: Connection): boolean {
    if (this.#ageOf(winner) > STALE_AFTER_MS) {
      this.fail(winner, "its Greeting is out of date");
      return false;
    }
    this.#forget(winner);
    this.stop();
    return true;
  }

  /** The server at `url` is serving the session. */
  handleServed(url: string): void {
    this.#options.roster.forgive(url);
    this.#unservedSince = undefined;
    this.#wasEverServed = true;
    this.#turnsAtOneUrl = 0;
    this.#oldestAttemptMs = ATTEMPT_TIMEOUT_MS;
  }

  /** Gives an attempt up. */
  fail(connection: Connection, problem: string): void {
    const { roster, giveUp } = this.#options;
    this.#drop(connection);
    roster.blame(connection.url, problem);
    // Later on, a strange certificate is more likely a captive portal's, which passes.
    if (connection.isUntrusted && !this.#wasEverServed && roster.distrust(connection.url)) {
      giveUp(new UnreachableError(`no server's certificate is trusted (${roster.lastProblem})`));
    } else if (this.isSearching) {
      this.#look();
    }
  }

  #look(): void {
    const { roster, clock, patienceMs, giveUp } = this.#options;
    const now = clock.now();
    // A device that wakes needs time to find its network again.
    if (now - this.#lookedAt > LONGEST_PAUSE_MS) this.#unservedSince = now;
    this.#lookedAt = now;
    if (now - this.#unservedSince! > patienceMs) {
      const [unanswered] = this.#attempts.keys();
      const problem = unanswered ? `${unanswered.url}: no answer` : roster.lastProblem;
      const advice = "no server could be reached, so check the address and the cluster";
      return giveUp(new UnreachableError(`${advice} (${problem})`));
    }
    this.#giveWay(now);
    for (let url; (url = this.#nextAddress()) !== undefined;) this.#open(url);
    this.#lookAfter(LOOK_EVERY_MS);
  }

  /** The last of those that began together keeps all its time, which a very slow link needs. */
  #giveWay(now: number): void {
    const [first, ...others] = this.#attempts;
    if (!first) return;
    const [oldest, { began }] = first;
    const isInTheWay = others.some(
      ([{ url }, other]) =>
        hostOf(url) === hostOf(oldest.url) && other.began - began < LOOK_EVERY_MS,
    );
    const isOneUrl = others.length > 0 && others.every(([{ url }]) => url === oldest.url);
    if (oldest.hasOpened || !(isInTheWay || isOneUrl)) return;
    const turnMs = isOneUrl ? (TURNS_AT_ONE_URL_MS[this.#turnsAtOneUrl] ?? Infinity) : TURN_MS;
    if (now - Math.max(began, this.#turnBegan) < turnMs) return;
    if (isOneUrl) this.#turnsAtOneUrl += 1;
    this.#turnBegan = now;
    this.#drop(oldest);
    this.#options.roster.blame(oldest.url, "no answer");
  }

  #lookAfter(ms: number): void {
    clearTimeout(this.#search);
    this.#search = setTimeout(() => this.#look(), ms);
  }

  /** An address is dialled twice only if there is no other: it may be a load balancer's. */
  #nextAddress(): string | undefined {
    const { roster, clock } = this.#options;
    const dialled = [...this.#attempts.keys()].map(({ url }) => url);
    const fresh = roster.choose(dialled);
    const newest = [...this.#attempts.keys()].at(-1);
    const isStuck = newest && this.#ageOf(newest) >= ANOTHER_AFTER_MS;
    if (isStuck) return fresh ?? roster.choose([]);
    const most = clock.now() < this.#raceStarts ? 1 : RACERS;
    return dialled.length < most ? fresh : undefined;
  }

  #open(url: string): void {
    const connection = this.#options.open(url);
    const timeout = setTimeout(
      () => this.#expire(connection, ATTEMPT_TIMEOUT_MS),
      ATTEMPT_TIMEOUT_MS,
    );
    this.#attempts.set(connection, { began: this.#options.clock.now(), timeout });
  }

  #expire(connection: Connection, waitedMs: number): void {
    const [oldest] = this.#attempts.keys();
    if (connection === oldest && this.isSearching) {
      const allowedMs = this.#oldestAttemptMs;
      if (waitedMs < allowedMs) {
        const expire = () => this.#expire(connection, allowedMs);
        this.#attempts.get(connection)!.timeout = setTimeout(expire, allowedMs - waitedMs);
        return;
      }
      this.#oldestAttemptMs = Math.min(2 * allowedMs, LONGEST_ATTEMPT_MS);
    }
    this.fail(connection, "no answer");
  }

  #ageOf(connection: Connection): number {
    return this.#options.clock.now() - this.#attempts.get(connection)!.began;
  }

  #drop(connection: Connection): void {
    this.#forget(connection);
    connection.close();
  }

  #forget(connection: Connection): void {
    clearTimeout(this.#attempts.get(connection)?.timeout);
    this.#attempts.delete(connection);
  }
}
