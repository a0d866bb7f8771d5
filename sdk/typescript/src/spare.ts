/** A server that is well is never silent for this long. */
const SPARE_AFTER_MS = 300;
/** Each spare that was needless doubles the wait for the next, until none has been for this long. */
const MEMORY_MS = 60_000;
/** After so many doublings, the search for any server comes first. */
const MOST_DOUBLINGS = 3;

/**
 * A second connection, dialled after a short silence to ask whether the session's server is gone.
 *
 * A short silence is more often the client's own network, and leaving a server costs the cluster
 * work. So the client moves only on another server's word, which is a second Greeting.
 */
export class Spare {
  #server: number;
  #dial: () => boolean;
  #stage: "undialled" | "dialled" | "asked" = "undialled";
  #doublings = 0;
  #needlessAt = 0;
  #timer?: ReturnType<typeof setTimeout>;

  /** For a connection to this `server`. `dial` says whether it has opened a spare. */
  constructor(server: number, dial: () => boolean) {
    this.#server = server;
    this.#dial = dial;
  }

  get isOpen(): boolean {
    return this.#stage !== "undialled";
  }

  /** It has sent a Greeting. If that is its first, returns the server to ask it about. */
  takeQuestion(): number | undefined {
    const isFirst = this.#stage === "dialled";
    this.#stage = "asked";
    return isFirst ? this.#server : undefined;
  }

  /** The session's server has spoken. Returns whether there is a spare to close. */
  dismiss(now: number): boolean {
    const wasOpen = this.isOpen;
    this.stop();
    if (wasOpen) {
      this.#doublings = Math.min(this.#doublings + 1, MOST_DOUBLINGS);
      this.#needlessAt = now;
    } else if (now - this.#needlessAt > MEMORY_MS) {
      this.#doublings = 0;
    }
    return wasOpen;
  }

  /** Dials it, unless the session's server speaks first. Each silence gets one spare. */
  start(): void {
    const dial = () => (this.#stage = this.#dial() ? "dialled" : "undialled");
    this.#timer = setTimeout(dial, SPARE_AFTER_MS * 2 ** this.#doublings);
  }

  stop(): void {
    clearTimeout(this.#timer);
    this.#stage = "undialled";
  }
}
