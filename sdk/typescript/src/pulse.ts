/** A server speaks every 250 ms. After this long without a word, others are tried. */
const SILENCE_MS = 1500;
const LONGEST_BENEFIT_MS = 60_000;

/** Tells a server that has failed from one that is still sending. */
export class Pulse {
  #welcomed = performance.now();
  #heard = this.#welcomed;
  /** For this long after its Welcome, a connection isn't taken for silent. */
  #benefitMs = SILENCE_MS;
  #onSilence: () => void;
  #timer?: ReturnType<typeof setTimeout>;

  /**
   * The pulse of a connection that was just welcomed, in place of one that fell `silent`, if so.
   *
   * A WebSocket shows only whole messages, so a long one on a slow link looks like silence, and
   * the next server would be asked for the same. So each connection that falls silent straight
   * after its Welcome doubles the time that the next one gets.
   */
  constructor(silent: Pulse | undefined, onSilence: () => void) {
    if (silent && silent.#heard - silent.#welcomed < SILENCE_MS) {
      this.#benefitMs = Math.min(2 * silent.#benefitMs, LONGEST_BENEFIT_MS);
    }
    this.#onSilence = onSilence;
  }

  hear(): void {
    this.stop();
    this.#heard = performance.now();
    const benefitLeftMs = this.#welcomed + this.#benefitMs - this.#heard;
    this.#timer = setTimeout(this.#onSilence, Math.max(SILENCE_MS, benefitLeftMs));
  }

  stop(): void {
    clearTimeout(this.#timer);
  }
}
