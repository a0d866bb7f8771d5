// The regions' journals of edits.

import * as check from "./arguments.js";
import { FullError, RefusedError } from "./errors.js";
import * as requests from "./requests.js";
import type { Session } from "./session.js";
import type { JournalEntry } from "./journal-entries.js";

const [LEAST_BYTES, MOST_BYTES] = [4 << 10, 64 << 20];
const MAX_CURSOR_LENGTH = 64;
/** A reader that has caught up asks again after the first pause, and then ever later, up to the second. */
const [FIRST_PAUSE_MS, LONGEST_PAUSE_MS] = [50, 1000];

export async function keep(session: Session, bytes: number): Promise<void> {
  check.number("bytesPerRegion", bytes);
  if (bytes !== 0 && !(Number.isInteger(bytes) && bytes >= LEAST_BYTES && bytes <= MOST_BYTES)) {
    throw new RefusedError("BAD_JOURNAL_SIZE", "bytesPerRegion");
  }
  const { columns, rows } = session.world ?? (await session.firstWelcome());
  const length = columns * rows;
  await Promise.all(Array.from({ length }, (_, region) => ask(session, region, "", bytes)));
}

export async function read(session: Session, region: number, cursor = ""): Promise<JournalEntry[]> {
  if (check.number("region", region) !== region >>> 0) {
    throw new RefusedError("OFF_LAND", `region ${region}`);
  } else if (check.string("cursor", cursor).length > MAX_CURSOR_LENGTH) {
    throw new RefusedError("BAD_CURSOR", `the journal of region ${region}`);
  }
  return ask(session, region, cursor);
}

export async function* follow(
  session: Session,
  region: number,
  cursor?: string,
): AsyncGenerator<JournalEntry, never> {
  session.followers++;
  try {
    for (let pauseMs = FIRST_PAUSE_MS; ;) {
      const entries = await read(session, region, cursor).catch((error: RefusedError) => {
        if (error instanceof FullError || error.refusal === "UNAVAILABLE") return [];
        throw error;
      });
      cursor = entries.at(-1)?.cursor ?? cursor;
      yield* entries;
      if (entries.length === 0) await session.pause(pauseMs);
      pauseMs = entries.length === 0 ? Math.min(2 * pauseMs, LONGEST_PAUSE_MS) : FIRST_PAUSE_MS;
    }
  } finally {
    session.followers--;
  }
}

async function ask(session: Session, region: number, cursor: string, keepBytes?: number) {
  const encode = (n: number) => requests.journal(n, region, cursor, keepBytes);
  const answer = await session.ask(session.queries, `the journal of region ${region}`, encode);
  return Array.isArray(answer) ? answer : [];
}
