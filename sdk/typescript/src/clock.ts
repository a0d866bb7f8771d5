/**
 * What a server said this long ago is out of date. A change that carried a timestamp from then
 * would have lost that much of its ten minutes for retries, or all of them.
 */
export const STALE_AFTER_MS = 60_000;

/** Less than this between the two clocks is only their jitter. */
const LEAST_SLEEP_MS = 1000;

/**
 * A steady clock that counts the time for which the device slept.
 *
 * On most systems `performance.now()` leaves that out, and only the wall clock shows it. A wall
 * clock that is set forward looks the same, which costs one reconnection.
 */
export class Clock {
  #sleptMs = 0;
  #wallLeadMs = Date.now() - performance.now();

  now(): number {
    const steady = performance.now();
    const wallLeadMs = Date.now() - steady;
    const gainedMs = wallLeadMs - this.#wallLeadMs;
    if (gainedMs > LEAST_SLEEP_MS) this.#sleptMs += gainedMs;
    this.#wallLeadMs = wallLeadMs;
    return steady + this.#sleptMs;
  }
}
