/** A server that failed is left alone this long, doubled for each further failure in a row. */
const FIRST_REST_MS = 100;
/** Short, so that a cluster that comes back has its clients back within a second. */
const LONGEST_REST_MS = 600;
const MAX_FAILURES = 64;

interface Failure {
  restsUntil: number;
  inARow: number;
}

/** The servers that a client knows of, and what went wrong with them lately. */
export class Roster {
  lastProblem = "none was given";
  #configured: readonly string[];
  #learned: string[] = [];
  /** Those of the configured whose certificates have not been refused. */
  #hopeful: Set<string>;
  /** Oldest first. */
  #failures = new Map<string, Failure>();

  constructor(configured: readonly string[]) {
    this.#configured = configured;
    this.#hopeful = new Set(configured);
  }

  /** Notes a certificate that is not trusted. Returns whether every configured server has one. */
  distrust(url: string): boolean {
    this.#hopeful.delete(url);
    return this.#hopeful.size === 0;
  }

  /** Takes a server's list of others, shuffled so that its clients scatter if it dies. */
  learn(servers: readonly string[]): void {
    const drawn = servers.map((url) => ({ url, lot: Math.random() }));
    this.#learned = drawn.sort((a, b) => a.lot - b.lot).map(({ url }) => url);
  }

  /** Notes a failure. The server is left alone for a while. */
  blame(url: string, problem: string): void {
    const inARow = (this.#failures.get(url)?.inARow ?? -1) + 1;
    const restMs = Math.min(FIRST_REST_MS * 2 ** inARow, LONGEST_REST_MS);
    this.lastProblem = `${url}: ${problem}`;
    this.forgive(url);
    this.#failures.set(url, { restsUntil: performance.now() + jittered(restMs), inARow });
    if (this.#failures.size > MAX_FAILURES) this.forgive(this.#failures.keys().next().value!);
  }

  forgive(url: string): void {
    this.#failures.delete(url);
  }

  /**
   * The server that has gone longest without failing, of those that are rested and not `dialled`.
   *
   * Servers fail together by machine or by rack, so of equals it takes one that is likely to be
   * apart from those: on another host and, after two, half way round the configured list. That
   * reaches a second rack whether the list names the racks in turn or one after the other.
   */
  choose(dialled: readonly string[]): string | undefined {
    const skipped = dialled.length === 2 ? Math.floor(this.#configured.length / 2) : 0;
    const known = [...this.#learned, ...this.#configured.slice(skipped), ...this.#configured];
    const free = known.filter((url) => !dialled.includes(url));
    const rested = [...this.#failures].filter(([, it]) => it.restsUntil <= performance.now());
    const unblamed = free.filter((url) => !this.#failures.has(url));
    const apart = unblamed.find((url) => dialled.every((other) => hostOf(other) !== hostOf(url)));
    return apart ?? unblamed[0] ?? rested.find(([url]) => free.includes(url))?.[0];
  }
}

/** The name or IP address in a URL. */
export function hostOf(url: string): string {
  return url.replace(/^\w+:\/\//, "").replace(/(:\d+)?(\/.*)?$/, "");
}

/** Up to half as long again, so that clients who failed together don't return together. */
export function jittered(ms: number): number {
  return ms * (1 + Math.random() / 2);
}
