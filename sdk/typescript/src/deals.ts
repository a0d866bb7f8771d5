// Deals: updates of several objects and avatars that are all made, or none.

import * as check from "./arguments.js";
import { fieldsOf, normalised } from "./changes.js";
import { RefusedError } from "./errors.js";
import type { Expected } from "./properties.js";
import * as utf8 from "./utf8.js";
import type { Change, Patch } from "./world.js";

const [MAX_DEAL_ID_BYTES, MAX_DEAL_PARTS] = [64, 16];
const PATCH_FIELDS = ["data", "properties", "privateProperties", "owner", "parent", "isForAvatar"];

/** What a deal needs of one object or avatar, and does to it. */
export interface DealPart {
  readonly id: number;
  readonly expected?: Expected;
  /** Of an avatar, a deal may name only what is private or reserved. */
  readonly patch?: Pick<
    Patch,
    "data" | "properties" | "privateProperties" | "owner" | "isForAvatar"
  > & {
    /** Takes an object off its parent, such as out of its seller's hand. */
    readonly parent?: null;
  };
}

/** A deal's parts as the wire carries them. Throws the server's own refusal for what it can't carry. */
export function updatesOf(deal: string, parts: readonly DealPart[]): Change[] {
  const isWithin = (count: number, most: number) => count >= 1 && count <= most;
  if (!isWithin(utf8.encode(check.string("the deal's id", deal)).length, MAX_DEAL_ID_BYTES)) {
    throw new RefusedError("BAD_DEAL", "the deal's id");
  } else if (!isWithin(check.list("parts", parts).length, MAX_DEAL_PARTS)) {
    throw new RefusedError("BAD_DEAL", `the parts of deal ${deal}`);
  }
  return Array.from(parts, (part, at) => {
    const {
      id,
      expected,
      patch = {},
    } = fieldsOf(`parts[${at}]`, part, ["id", "expected", "patch"]);
    const fields = fieldsOf(`parts[${at}].patch`, patch, PATCH_FIELDS);
    try {
      return normalised({ ...fields, expected, verb: "update", id });
    } catch (error) {
      if (!(error instanceof RefusedError)) throw error;
      throw new RefusedError(error.refusal, `deal ${deal}`, undefined, id);
    }
  });
}
