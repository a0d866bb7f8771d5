/** A server speaks every 250 ms. After this long without a word, others are tried. */
const SILENCE_MS = 1500;
const LONGEST_BENEFIT_MS = 60_000;

/** Tells a server that has failed from one that is still sending. */
export class Pulse {
  #greeted = performance.now();
  #heard = this.#greeted;
  /** For this long after its Greeting, a connection isn't taken for silent. */
  #benefitMs = SILENCE_MS;
  #maxSilenceMs = SILENCE_MS;
  #isSilent = false;
  #onSilence: () => void;
  #timer?: ReturnType<typeof setTimeout>;

  /**
   * The pulse of a connection that was just greeted, in place of `old` if there is one.
   *
   * A WebSocket shows only whole messages, so a long one on a slow link looks like silence, and
   * the next server would be asked for the same. So each connection that falls silent straight
   * after its Greeting doubles the time that the next one gets.
   */
  constructor(old: Pulse | undefined, onSilence: () => void) {
    if (old && old.#isSilent && old.#heard - old.#greeted < SILENCE_MS) {
      this.#benefitMs = Math.min(2 * old.#benefitMs, LONGEST_BENEFIT_MS);
    }
    this.#onSilence = () => {
      this.#isSilent = true;
      onSilence();
    };
    this.hear();
  }

  /** Notes a message, which may say how long a silence to put up with from now on. */
  hear(maxSilenceMs = this.#maxSilenceMs): void {
    this.stop();
    this.#maxSilenceMs = maxSilenceMs;
    [this.#heard, this.#isSilent] = [performance.now(), false];
    const benefitLeftMs = this.#greeted + this.#benefitMs - this.#heard;
    this.#timer = setTimeout(this.#onSilence, Math.max(maxSilenceMs, benefitLeftMs));
  }

  stop(): void {
    clearTimeout(this.#timer);
  }
}
