/**
 * Tells a server how many of one connection's frames the game has taken, so that it sends no more
 * than that can take. Reports ride on changes, and go alone only when the server asks.
 */
export class Reports {
  /** Whether the server has said that it wants them. */
  isWanted = false;
  #taken = 0;
  #reported = 0;
  #isAsked = false;

  /** Whether a report can't wait for a change. */
  get isDue(): boolean {
    return this.#isAsked && this.isWanted;
  }

  /** Notes a message whose listeners have all returned. */
  note(hasFrame: boolean, asksForReport = false): void {
    if (hasFrame) this.#taken++;
    this.#isAsked ||= asksForReport && this.#taken > this.#reported;
  }

  /** What the next Submit says: the count of frames taken, or 0 if that has not risen. */
  take(): number {
    if (!this.isWanted || this.#taken === this.#reported) return 0;
    this.#isAsked = false;
    return (this.#reported = this.#taken);
  }
}
