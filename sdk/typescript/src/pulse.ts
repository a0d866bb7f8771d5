/** A server speaks every 250 ms. After this long without a word, others are tried. */
const SILENCE_MS = 1500;
/** As long as the most overloaded cluster asks its clients to wait. */
const LONGEST_WAIT_FOR_A_WELCOME_MS = 12_000;

/** Tells a server that has failed from one that is still sending. */
export class Pulse {
  /** How long it has for its first word after the Greeting, until that has come. */
  #firstWaitMs?: number;
  #maxSilenceMs = SILENCE_MS;
  #isSilent = false;
  #onSilence: () => void;
  #timer?: ReturnType<typeof setTimeout>;

  /**
   * The pulse of a connection that was just greeted, in place of `old` if there is one.
   *
   * An overloaded server can't ask for patience before its Welcome, and the next would be as
   * slow. So each connection that never answers its Hello doubles the time that the next one gets.
   */
  constructor(old: Pulse | undefined, onSilence: () => void) {
    const inVainMs = old && old.#isSilent ? old.#firstWaitMs : undefined;
    this.#firstWaitMs = inVainMs
      ? Math.min(2 * inVainMs, LONGEST_WAIT_FOR_A_WELCOME_MS)
      : SILENCE_MS;
    this.#onSilence = () => {
      this.#isSilent = true;
      onSilence();
    };
    this.#timer = setTimeout(this.#onSilence, this.#firstWaitMs);
  }

  /** Whether the server has promised to speak as often as usual. */
  get isSteady(): boolean {
    return this.#maxSilenceMs <= SILENCE_MS;
  }

  /** Notes a message, which may say how long a silence to put up with from now on. */
  hear(maxSilenceMs = this.#maxSilenceMs): void {
    this.stop();
    [this.#firstWaitMs, this.#maxSilenceMs, this.#isSilent] = [undefined, maxSilenceMs, false];
    this.#timer = setTimeout(this.#onSilence, maxSilenceMs);
  }

  stop(): void {
    clearTimeout(this.#timer);
  }
}
