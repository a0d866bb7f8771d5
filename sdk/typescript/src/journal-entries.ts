// What a region's journal lists.

import type { Reader } from "./reader.js";
import type { WorldObject } from "./world.js";

const KINDS = ["gap", "created", "updated", "moved", "deleted", "saved"] as const;
const EDITORS = ["world", "service", "player", "deal"] as const;

export type JournalEntry = JournalEdit | JournalGap;

/** Edits are missing here, or earlier ones may have been undone. */
export interface JournalGap {
  readonly kind: "gap";
  readonly cursor: string;
}

/** What one change did to one object. */
export interface JournalEdit {
  /** An avatar is "created" by a login, and "deleted" by a logout. In between, what is "saved" for it may change. */
  readonly kind: Exclude<(typeof KINDS)[number], "gap">;
  /** Store it together with whatever the entry has led to, and read on from it after a restart. */
  readonly cursor: string;
  readonly id: number;
  /** One object's entries, from all regions, are in order by `version` and then by `revision`. */
  readonly version: number;
  readonly revision: number;
  /** The "world" is a region by itself, as when an avatar expires. */
  readonly by: (typeof EDITORS)[number];
  /** The player's, if its token names one. */
  readonly account?: string;
  /** The deal's id. */
  readonly deal?: string;
  /** Absent if it was created. */
  readonly before?: WorldObject;
  /** Absent if it was deleted. */
  readonly after?: WorldObject;
}

export function readEntry(message: Reader, readObject: (it: Reader) => WorldObject): JournalEntry {
  const entry = { cursor: "", id: 0, version: 0, revision: 0 };
  let [kindCode, editorCode, name] = [0, 0, ""];
  message.fields({
    1: (field) => (entry.cursor = field.string()),
    2: (field) => (kindCode = field.varint()),
    3: (field) => (entry.id = field.varint()),
    4: (field) => (entry.version = field.varint()),
    5: (field) => (entry.revision = field.varint()),
    6: (field) => (editorCode = field.varint()),
    7: (field) => (name = field.string()),
    8: (field) => Object.assign(entry, { before: readObject(field) }),
    9: (field) => Object.assign(entry, { after: readObject(field) }),
  });
  const [kind, by] = [KINDS[kindCode] ?? "gap", EDITORS[editorCode] ?? "world"];
  if (kind === "gap") return { kind, cursor: entry.cursor };
  return { kind, by, ...(name && { [by === "deal" ? "deal" : "account"]: name }), ...entry };
}
