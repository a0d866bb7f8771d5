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

// Where a rhythm's numbers are.
const ARRIVED = 0;
const DUE = 1;
/** Two decaying sums, whose ratio is the time of one version. */
const SPAN_MS = 2;
const VERSIONS = 3;
const WAS_ON_BEAT = 4;
const LAST_GAP_MS = 5;
/** How late the last state came, by the rhythm. */
const LATENESS_MS = 6;
/** The longest recent time from when one state should have come until the next did. */
const WAIT_MS = 7;
/** How many numbers a rhythm takes. */
export const CADENCE_NUMBERS = 8;

/**
 * The rhythm of one object's updates.
 *
 * A writer sends on a steady clock, but its states arrive unevenly: a frame may bring none, or skip
 * one. So a glide gets the time of the versions that it covers, on top of what is left of the last
 * glide. That reserve is kept just large enough for an update as late as the latest recent one.
 *
 * It is a cursor over a table, since each fraction in an object would be allocated apart.
 */
export class Cadence {
  #numbers: Float64Array = new Float64Array(CADENCE_NUMBERS);
  #at = 0;

  seek(numbers: Float64Array, at: number): this {
    this.#numbers = numbers;
    this.#at = at;
    return this;
  }

  /** The object's first state has just come. */
  start(now: number): void {
    this.#numbers.fill(0, this.#at, this.#at + CADENCE_NUMBERS);
    this.#set(ARRIVED, now);
    this.#set(DUE, now);
  }

  /** How much of the glide is over, from 0 to 1. */
  partAt(now: number): number {
    const arrived = this.#get(ARRIVED);
    const due = this.#get(DUE);
    return now >= due || arrived === due ? 1 : Math.max((now - arrived) / (due - arrived), 0);
  }

  /** Begins the glide to a state that has just come, and is so many versions on. */
  glide(now: number, versions: number, longestMs: number): void {
    const isOnBeat = this.#learn(now - this.#get(ARRIVED), versions);
    const ownMs = this.#timeOf(versions);
    const reserveMs = Math.max(this.#get(DUE) - now, 0);
    let glideMs = Math.max(ownMs, TICK_MS) * SLACK;
    if (isOnBeat && reserveMs <= 2 * MOST_RESERVE_MS + ownMs / 4) {
      const [evenMs, mostMs] = [reserveMs + ownMs, MOST_BEND * ownMs];
      const aimMs = this.#get(WAIT_MS) - this.#get(LATENESS_MS) + LEAST_RESERVE_MS;
      glideMs = evenMs + Math.max(-mostMs, Math.min((aimMs - evenMs) / 2, mostMs));
    } else {
      this.#set(LATENESS_MS, 0);
      this.#set(WAIT_MS, 0);
    }
    this.#set(ARRIVED, now);
    this.#set(DUE, now + Math.min(glideMs, longestMs));
  }

  #timeOf(versions: number): number {
    return (versions * this.#get(SPAN_MS)) / this.#get(VERSIONS);
  }

  /** Says whether the gap fits the rhythm. One that doesn't is a pause, and a second is a new rhythm. */
  #learn(gapMs: number, versions: number): boolean {
    const expectedMs = this.#timeOf(versions);
    const isOnBeat = Math.abs(gapMs - expectedMs) <= MOST_RESERVE_MS + expectedMs / 4;
    if (isOnBeat) {
      this.#set(SPAN_MS, this.#get(SPAN_MS) * SPAN_KEPT + gapMs);
      this.#set(VERSIONS, this.#get(VERSIONS) * SPAN_KEPT + versions);
      const waitMs = this.#get(LATENESS_MS) + gapMs;
      const longestMs = Math.max(waitMs, waitMs + (this.#get(WAIT_MS) - waitMs) * WAIT_KEPT);
      const mostMs = Math.min(gapMs, this.#get(LAST_GAP_MS)) + MOST_RESERVE_MS;
      this.#set(WAIT_MS, Math.min(longestMs, mostMs));
      this.#set(LATENESS_MS, (waitMs - this.#timeOf(versions)) * LATENESS_KEPT);
    } else if (!this.#get(WAS_ON_BEAT)) {
      // A rhythm's first gap may be only part of a beat, so it weighs little.
      this.#set(SPAN_MS, gapMs / 8);
      this.#set(VERSIONS, versions / 8);
    }
    this.#set(WAS_ON_BEAT, Number(isOnBeat));
    this.#set(LAST_GAP_MS, gapMs);
    return isOnBeat;
  }

  #get(index: number): number {
    return this.#numbers[this.#at + index]!;
  }

  #set(index: number, value: number): void {
    this.#numbers[this.#at + index] = value;
  }
}
