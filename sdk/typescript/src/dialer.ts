import type { Connection } from "./connection.js";
import { UnreachableError } from "./errors.js";
import { jittered, type Roster } from "./roster.js";

/** An attempt that has taken this long gets a rival. It may still win: the network may be slow. */
const HEAD_START_MS = 300;
/** Less, for a server that was only a guess and has not even opened the socket. */
const FIRST_SIGN_MS = 50;
const ATTEMPT_TIMEOUT_MS = 4000;
/** How soon to look again when no server is worth trying. */
const PAUSE_MS = 60;
const MAX_ATTEMPTS = 4;
/** Redirects in a row beyond this many are a loop. */
const MAX_HOPS = 5;

type Timer = ReturnType<typeof setTimeout>;

interface Attempt {
  hops: number;
  timeout: Timer;
}

interface Search {
  began: number;
  nextAttempt?: Timer;
  /** The server that refused the login, while it is asked alone. */
  busy?: { url: string; headStartMs: number };
}

interface DialerOptions {
  roster: Roster;
  patienceMs: number;
  open(url: string): Connection;
  giveUp(error: UnreachableError): void;
}

/** Connections that have not been welcomed yet: following a redirect, or looking for any server. */
export class Dialer {
  #options: DialerOptions;
  #attempts = new Map<Connection, Attempt>();
  /** Without a search, the session has a server, and a failed attempt is just dropped. */
  #search?: Search;
  #detours = 0;

  constructor(options: DialerOptions) {
    this.#options = options;
  }

  get isSearching(): boolean {
    return this.#search !== undefined;
  }

  /** Starts to look for any server. A move that is under way gets a head start. */
  search(): void {
    this.#search = { began: performance.now() };
    if (this.#attempts.size > 0) this.#attemptAfter(HEAD_START_MS);
    else this.#attempt();
  }

  /** Drops every attempt, and stops looking. */
  stop(): void {
    for (const connection of this.#attempts.keys()) this.#drop(connection);
    clearTimeout(this.#search?.nextAttempt);
    this.#search = undefined;
    this.#detours = 0;
  }

  /** Follows a redirect from the session's own server, in place of any earlier one. */
  startMove(url: string): void {
    if (this.#isTrying(url)) return;
    this.stop();
    this.#detours = 1;
    this.#open(url, 1);
  }

  /** Redirects and failed attempts since the last welcome. */
  get detours(): number {
    return this.#detours;
  }

  /** An attempt's socket is open, so its server is alive and gets a whole head start. */
  handleOpened(): void {
    this.#attemptAfter(this.#search?.busy?.headStartMs ?? HEAD_START_MS);
  }

  /** Ends the race. The winner stays open. */
  handleWelcome(winner: Connection): void {
    this.#forget(winner);
    this.#options.roster.forgive(winner.url);
    this.stop();
  }

  /** Follows a redirect that answered an attempt's Hello, if it leads anywhere new. */
  handleRedirect(connection: Connection, url: string): void {
    const hops = this.#attempts.get(connection)?.hops ?? 0;
    if (hops >= MAX_HOPS) return this.fail(connection, "its redirects lead in a circle");
    this.#drop(connection);
    if (this.#isTrying(url) || this.#options.roster.isSuspect(url)) {
      // The cluster has yet to notice what this client has. Ask again in a moment: after enough
      // detours, a server keeps the viewer itself.
      this.#attemptAfter(jittered(PAUSE_MS));
    } else {
      this.#open(url, hops + 1);
    }
  }

  /** Gives an attempt up. */
  fail(connection: Connection, problem: string, retryAfterMs = 0): void {
    this.#drop(connection);
    this.#options.roster.blame(connection.url, problem, retryAfterMs);
    this.#attempt();
  }

  /**
   * A login was refused for overload. Other servers would only send it back here, and racing them
   * would add to the load. So it waits, and then asks this one again, alone.
   */
  waitForTurn({ url }: Connection, problem: string, waitMs: number): void {
    const began = this.#search?.began ?? performance.now();
    this.stop();
    this.#options.roster.blame(url, problem, waitMs);
    this.#search = { began, busy: { url, headStartMs: Math.max(waitMs, HEAD_START_MS) } };
    this.#attemptAfter(jittered(Math.max(waitMs, PAUSE_MS)));
  }

  #attempt(): void {
    if (!this.#search) return;
    const { roster, patienceMs, giveUp } = this.#options;
    if (performance.now() - this.#search.began > patienceMs) {
      const [unanswered] = this.#attempts.keys();
      const problem = unanswered ? `${unanswered.url}: no answer` : roster.lastProblem;
      const advice = "no server could be reached, so check the address and the cluster";
      return giveUp(new UnreachableError(`${advice} (${problem})`));
    }
    const { busy } = this.#search;
    if (busy && this.#detours === 0 && this.#attempts.size === 0) {
      this.#open(busy.url, 1);
      return this.#attemptAfter(busy.headStartMs);
    }
    this.#search.busy = undefined;
    const url = roster.choose((url) => !this.#isTrying(url));
    if (url === undefined || this.#attempts.size >= MAX_ATTEMPTS) this.#attemptAfter(PAUSE_MS);
    else this.#open(url, 0);
  }

  #attemptAfter(ms: number): void {
    if (!this.#search) return;
    clearTimeout(this.#search.nextAttempt);
    this.#search.nextAttempt = setTimeout(() => this.#attempt(), ms);
  }

  #open(url: string, hops: number): void {
    const connection = this.#options.open(url);
    const timeout = setTimeout(() => this.fail(connection, "no answer"), ATTEMPT_TIMEOUT_MS);
    this.#attempts.set(connection, { hops, timeout });
    this.#attemptAfter(hops === 0 ? FIRST_SIGN_MS : HEAD_START_MS);
  }

  #drop(connection: Connection): void {
    this.#forget(connection);
    this.#detours++;
    connection.close();
  }

  #forget(connection: Connection): void {
    clearTimeout(this.#attempts.get(connection)?.timeout);
    this.#attempts.delete(connection);
  }

  #isTrying(url: string): boolean {
    return [...this.#attempts.keys()].some((connection) => connection.url === url);
  }
}
