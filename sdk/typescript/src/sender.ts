import type { Connection } from "./connection.js";
import { MalformedError } from "./errors.js";
import { GUARD_REQUEST } from "./guard.js";
import { Merges } from "./merges.js";
import type { Welcome } from "./notices.js";
import type { Outbox } from "./outbox.js";
import { Reports } from "./reports.js";
import * as requests from "./requests.js";

/** A Submit is cut at about this size, well under any server's limit on a message. */
const SUBMIT_BYTES = 32 * 1024;
/** A client with nothing to submit reports its answers read once it has read this many. */
const REPORT_EVERY_ANSWERS = 256;
/** No server's window is smaller, so this holds until the Welcome says more. */
const LEAST_WINDOW = 1024;
/** The most reads and scans that are on a connection at once. */
const QUERY_WINDOW = 64;
/** What any server has room for besides those. */
const LEAST_RULING_WINDOW = 256 - QUERY_WINDOW;

/** Puts a session's unanswered requests on one connection, from the oldest on. */
export class Sender {
  readonly reports = new Reports();
  readonly merges = new Merges();
  window = LEAST_WINDOW;
  answersRead = 0;
  /**
   * Present while a probe is out. Any amount may wait for a stopped region, with no answer to show
   * that it has been read. So a full backlog is followed by a read, whose answer shows just that.
   */
  #probed?: (() => void)[];
  #answersReported = 0;
  #lastChangeSent = 0;
  #namedTimestamp?: Uint8Array;
  #connection: Connection;
  #changes: Outbox<unknown>;
  #queries: Outbox<unknown>;
  #rulings: Outbox<unknown>;
  #rulingWindow = LEAST_RULING_WINDOW;

  constructor(
    connection: Connection,
    changes: Outbox<unknown>,
    queries: Outbox<unknown>,
    rulings: Outbox<unknown>,
  ) {
    [this.#connection, this.#changes, this.#queries] = [connection, changes, queries];
    this.#rulings = rulings;
    for (const outbox of [changes, queries, rulings]) outbox.rewind();
  }

  takeFeatures({ features = 0, world, strideMm = 0, rulingWindow }: Welcome): void {
    this.#rulingWindow = rulingWindow ?? LEAST_RULING_WINDOW;
    this.reports.isWanted = Boolean(features & requests.REPORTS);
    if (features & requests.MERGES) this.merges.rules = { world, strideMm };
    else if (this.#changes.hasReplaced) {
      throw new MalformedError("the cluster went back to a release that can't answer merged moves");
    }
  }

  /** Sends all that the windows have room for. */
  flush(): void {
    let batch: requests.Submit | undefined;
    let bytes = 0;
    const window = this.merges.beginRound(this.#lastChangeSent) ? this.window : 0;
    for (const { number, replaced, encoded, timestamp, isResent } of this.#changes.take(window)) {
      const isAlike = batch?.timestamp === timestamp && batch?.isResent === isResent;
      if (!batch || !isAlike || bytes >= SUBMIT_BYTES) {
        if (batch) this.#submit(batch);
        [batch, bytes] = [{ changes: [], merges: [], timestamp, isResent }, 0];
      }
      batch.changes.push(encoded);
      if (replaced.length > 0) batch.merges!.push(requests.merge(number, replaced));
      bytes += requests.sizeOf(encoded) + 8 * replaced.length;
      this.#lastChangeSent = number;
    }
    if (batch) this.#submit(batch);
    if (this.reports.isDue || this.answersRead - this.#answersReported >= REPORT_EVERY_ANSWERS) {
      this.#submit({ changes: [], timestamp: this.#namedTimestamp, isResent: false });
    }
    this.#rulings.timestamp = this.#changes.timestamp;
    for (const { encoded, timestamp, isResent } of this.#rulings.take(this.#rulingWindow)) {
      this.#connection.send(
        requests.isDeal(encoded)
          ? requests.withTimestamp(encoded, timestamp)
          : requests.withAttempt(encoded, isResent ? this.#rulings.attempts : 0),
      );
    }
    for (const { encoded, isResent } of this.#queries.take(QUERY_WINDOW - Number(!!this.#probed))) {
      this.#connection.send(requests.withJournalAttempt(encoded, isResent));
    }
    if (!this.#probed && this.#queries.inFlight < QUERY_WINDOW) this.#probe();
  }

  #probe(): void {
    const outboxes = [this.#changes, this.#rulings];
    if (!outboxes.some((it) => it.isBackedUp)) return;
    this.#probed = outboxes.map((it) => it.mark());
    this.#connection.send(requests.read(GUARD_REQUEST, 0));
  }

  answerProbe(): void {
    for (const noteRead of this.#probed ?? []) noteRead();
    this.#probed = undefined;
  }

  /** All that is sent on a connection that the session has left. Its server would close it for want of reports. */
  report(): void {
    if (this.reports.isDue)
      this.#submit({ changes: [], timestamp: this.#namedTimestamp, isResent: false });
  }

  #submit(batch: requests.Submit): void {
    const timestamp = batch.timestamp === this.#namedTimestamp ? undefined : batch.timestamp;
    const framesTaken = this.reports.take();
    this.#connection.send(requests.submit(this.answersRead, { ...batch, timestamp, framesTaken }));
    this.#namedTimestamp = batch.timestamp;
    this.#answersReported = this.answersRead;
  }
}
