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
  /** Oldest first. */
  #failures = new Map<string, Failure>();

  constructor(configured: readonly string[]) {
    this.#configured = configured;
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

  /** The server that has gone longest without failing, of those that are rested and free. */
  choose(isFree: (url: string) => boolean): string | undefined {
    const free = [...this.#learned, ...this.#configured].filter(isFree);
    const rested = [...this.#failures].filter(([, it]) => it.restsUntil <= performance.now());
    const unblamed = free.find((url) => !this.#failures.has(url));
    return unblamed ?? rested.find(([url]) => free.includes(url))?.[0];
  }
}

/** Up to half as long again, so that clients who failed together don't return together. */
export function jittered(ms: number): number {
  return ms * (1 + Math.random() / 2);
}
