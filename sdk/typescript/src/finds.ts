// Finding objects: what a find asks for, and what is made of its pages.

import type { Area } from "./areas.js";
import * as check from "./arguments.js";
import { RefusedError } from "./errors.js";
import { MAX_ACCOUNT_BYTES } from "./rules.js";
import * as utf8 from "./utf8.js";
import type { WorldObject } from "./world.js";

/** An object passes if it meets all that is named. At least one thing must be. */
export interface Filter {
  /** It has this owner, or else is one of `ids`. */
  readonly owner?: string;
  /** It has no owner, and an id in this range. What a player has made is such an object, with an id from its token. */
  readonly ids?: readonly [first: number, last: number];
  /** It is seen on this layer, which is its root's. */
  readonly layer?: number;
  /** Its place in the world is in this area. */
  readonly area?: Area;
}

/** A copy of `given`. Throws the server's own refusal for what the wire can't carry. */
export function checkedFilter(given: Filter): Filter {
  const known = ["owner", "ids", "layer", "area"];
  const { owner, ids, layer, area } = check.record("the filter", given, known);
  const refuse = (name: string): never => {
    throw new RefusedError("BAD_FILTER", name);
  };
  const whole = (name: string, value: unknown, most = 2 ** 32 - 1): number => {
    const number = check.number(name, value);
    return Number.isInteger(number) && number >= 0 && number <= most ? number : refuse(name);
  };
  const id = (value: unknown): number => whole("ids", value, Number.MAX_SAFE_INTEGER);
  const edge = (it: keyof Area): number => whole(`area.${it}`, area?.[it]);
  return {
    owner: check.optional(owner, (it) =>
      utf8.encode(check.string("owner", it)).length <= MAX_ACCOUNT_BYTES ? it : refuse("owner"),
    ),
    ids: check.optional(ids, (it) =>
      check.list("ids", it).length === 2 ? ([id(it[0]), id(it[1])] as const) : refuse("ids"),
    ),
    layer: check.optional(layer, (it) => whole("layer", it)),
    area: check.optional(area, () => ({
      minX: edge("minX"),
      minY: edge("minY"),
      maxX: edge("maxX"),
      maxY: edge("maxY"),
    })),
  };
}

/** Each object once, in its newest state, in order of id. */
export function newestOf(found: readonly WorldObject[]): WorldObject[] {
  const newest = new Map<number, WorldObject>();
  for (const it of found) {
    if (it.version >= (newest.get(it.id)?.version ?? 0)) newest.set(it.id, it);
  }
  return [...newest.values()].sort((one, other) => one.id - other.id);
}
