// How long each glide lasts. sdk/c/src/cadence.rs has the same rules, and journal/smooth-motion.md
// has their figures.

/** The usual time between updates. A glide with no rhythm to go by is no shorter. */
const TICK_MS = 100;
/** Such a glide lasts a little longer than the gap between updates, so that a late one causes no halt. */
const SLACK = 1.25;
/** A state can just miss a frame, and be a tick late. No more than this is kept in hand for that. */
const MOST_RESERVE_MS = 130;
/** What is meant to be left of a glide when the latest of the updates come. */
const LEAST_RESERVE_MS = 1;
/** The most by which a glide is shortened or lengthened, as a share of its versions' time. */
const MOST_BEND = 0.12;
// What each update leaves of the past: in the time of a version, in the lateness, and in the longest wait.
const SPAN_KEPT = 0.985;
const LATENESS_KEPT = 0.95;
const WAIT_KEPT = 0.998;

/**
 * The rhythm of one object's updates.
 *
 * A writer sends on a steady clock, but its states arrive unevenly: a frame may bring none, or skip
 * one. So a glide gets the time of the versions that it covers, on top of what is left of the last
 * glide. That reserve is kept just large enough for an update as late as the latest recent one.
 */
export class Cadence {
  #arrived: number;
  #due: number;
  /** Decaying sums, whose ratio is the time of one version. */
  #spanMs = 0;
  #versions = 0;
  #wasOffBeat = true;
  #lastGapMs = 0;
  /** How late the last state came, by the rhythm. */
  #latenessMs = 0;
  /** The longest recent time from when one state should have come until the next did. */
  #waitMs = 0;

  constructor(now: number) {
    this.#arrived = this.#due = now;
  }

  /** How long to glide to a state that has just come, and is so many versions on. */
  glideMs(now: number, versions: number, longestMs: number): number {
    const isOnBeat = this.#learn(now - this.#arrived, versions);
    const ownMs = (versions * this.#spanMs) / this.#versions;
    const reserveMs = Math.max(this.#due - now, 0);
    let glideMs = Math.max(ownMs, TICK_MS) * SLACK;
    if (isOnBeat && reserveMs <= 2 * MOST_RESERVE_MS + ownMs / 4) {
      const [evenMs, mostMs] = [reserveMs + ownMs, MOST_BEND * ownMs];
      const aimMs = this.#waitMs - this.#latenessMs + LEAST_RESERVE_MS;
      glideMs = evenMs + Math.max(-mostMs, Math.min((aimMs - evenMs) / 2, mostMs));
    } else {
      this.#latenessMs = this.#waitMs = 0;
    }
    glideMs = Math.min(glideMs, longestMs);
    this.#arrived = now;
    this.#due = now + glideMs;
    return glideMs;
  }

  /** Says whether the gap fits the rhythm. One that doesn't is a pause, and a second is a new rhythm. */
  #learn(gapMs: number, versions: number): boolean {
    const expectedMs = (versions * this.#spanMs) / this.#versions;
    const isOnBeat = Math.abs(gapMs - expectedMs) <= MOST_RESERVE_MS + expectedMs / 4;
    if (isOnBeat) {
      this.#spanMs = this.#spanMs * SPAN_KEPT + gapMs;
      this.#versions = this.#versions * SPAN_KEPT + versions;
      const waitMs = this.#latenessMs + gapMs;
      const longestMs = Math.max(waitMs, waitMs + (this.#waitMs - waitMs) * WAIT_KEPT);
      this.#waitMs = Math.min(longestMs, Math.min(gapMs, this.#lastGapMs) + MOST_RESERVE_MS);
      this.#latenessMs = (waitMs - (versions * this.#spanMs) / this.#versions) * LATENESS_KEPT;
    } else if (this.#wasOffBeat) {
      // A rhythm's first gap may be only part of a beat, so it weighs little.
      this.#spanMs = gapMs / 8;
      this.#versions = versions / 8;
    }
    this.#wasOffBeat = !isOnBeat;
    this.#lastGapMs = gapMs;
    return isOnBeat;
  }
}
