import type { JournalEntry } from "./journal-entries.js";
import type { Answer, ScanPage } from "./notices.js";
import type { Scan } from "./world.js";

/**
 * What one connection has brought of a long message, and of large scans. It goes with its
 * connection, since the next server is asked afresh.
 */
export class Pieces {
  #parts: Uint8Array[] = [];
  /** By the number of their request. */
  #pages = new Map<number, Scan[]>();

  /** Returns the whole message, with its last part. */
  addPart(bytes: Uint8Array, isLast: boolean): Uint8Array | undefined {
    this.#parts.push(bytes);
    if (!isLast) return undefined;
    const whole = new Uint8Array(this.#parts.reduce((sum, part) => sum + part.length, 0));
    let at = 0;
    for (const part of this.#parts.splice(0)) {
      whole.set(part, at);
      at += part.length;
    }
    return whole;
  }

  /** Returns the whole answer, with its last page. */
  addPage({
    number,
    outcome,
    moreFollow,
    part,
    journal,
  }: ScanPage): Answer<Scan | JournalEntry[]> | undefined {
    if (journal) return { number, outcome: journal };
    const pages = this.#pages.get(number) ?? [];
    this.#pages.delete(number);
    if (typeof outcome === "string") return { number, outcome, part };
    pages.push(outcome);
    if (moreFollow) return void this.#pages.set(number, pages);
    const scan = {
      owned: pages.flatMap((it) => it.owned),
      departed: pages.flatMap((it) => it.departed),
      away: pages.flatMap((it) => it.away),
      avatars: pages.flatMap((it) => it.avatars),
      revoked: pages.flatMap((it) => it.revoked),
      parcels: pages.flatMap((it) => it.parcels),
      bans: pages.flatMap((it) => it.bans),
    };
    return { number, outcome: scan };
  }
}
