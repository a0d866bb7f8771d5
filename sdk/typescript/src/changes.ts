// From what a caller asks for to a change that the wire can carry exactly.
//
// JavaScript's numbers can be fractions, negative or NaN. The wire's can't, and a server would
// read what was left of them as some other, legal, number.

import type { Area } from "./areas.js";
import * as check from "./arguments.js";
import { optional } from "./arguments.js";
import { type Refusal, RefusedError } from "./errors.js";
import { MAX_GARMENTS, MAX_OUTFIT_BYTES, type NewGarment } from "./outfits.js";
import type { Expected } from "./properties.js";
import { CAMERA_LAYER, type ControlChange, isThreshold, MAX_LAYERS } from "./rights.js";
import { MAX_ACCOUNT_BYTES, type Movement, type Reserved } from "./rules.js";
import * as utf8 from "./utf8.js";
import type { Change, NewChild, NewObject, Place, Rotation, WorldObject } from "./world.js";
import { MAX_DATA_BYTES, MAX_PROPERTIES, MAX_PROPERTY_BYTES } from "./world.js";

/** The fields of a `Patch`, and the condition that may stand among them. */
export const PATCH_FIELDS = [
  ...["place", "sizeMm", "rotation", "data", "properties", "layer", "threshold"],
  ...["parent", "offset", "expectedVersion"],
  ...["outfit", "owner", "reserved", "movement", "isFeatured", "isForAvatar", "privateProperties"],
];
const NEW_FIELDS = ["id", ...PATCH_FIELDS, "isClaimable", "layers"];
/** What else an object has once it has been read. Such an object may be created again. */
const READ_FIELDS = ["version", "isAvatar", "control", "unacknowledgedMove"];

/** The fields of `value` that are `known`, once it has been found to have no others. */
export function fieldsOf<T>(name: string, value: T, known: readonly string[]): T & object {
  const source = check.record(name, value, known) as Record<string, unknown>;
  const given = known.filter((key) => source[key] !== undefined);
  return Object.fromEntries(given.map((key) => [key, source[key]])) as T & object;
}

/** The change that makes an object or an avatar. */
export function creation(verb: "create" | "login", object: NewObject | NewChild): Change {
  const name = verb === "create" ? "the object" : "the avatar";
  const given: Partial<NewObject & Pick<WorldObject, "isAvatar" | "control">> & { id: number } =
    fieldsOf(name, object, [...NEW_FIELDS, ...READ_FIELDS]);
  if (given.isAvatar && verb === "create") check.reject("isAvatar", "is set only by a login");
  optional(given.control, (it) => check.record("control", it, ["isClaimable", "term"]));
  check.number("sizeMm", given.sizeMm);
  if (given.place === undefined && given.offset === undefined) {
    check.reject(name, "needs a place, or a parent and an offset");
  }
  const { isClaimable = given.control?.isClaimable ?? false } = given;
  const offer = { verb: "set", isClaimable: check.boolean("isClaimable", isClaimable) } as const;
  return {
    ...given,
    verb,
    control: isClaimable ? offer : undefined,
    acknowledgesMoves: verb === "login",
  };
}

/** `change` in whole numbers. Throws the server's own refusal for what the wire can't carry. */
export function normalised(change: Change): Change {
  const { verb, id, place, parent, offset, threshold, access } = change;
  const fields = new Fields(id);
  // A server would close the connection for a creation that is neither here nor there.
  const isNew = verb === "create" || verb === "login";
  if (isNew && (parent ? place || !offset : offset)) fields.refuse("WRONG_PARENT", "parent");
  return {
    verb,
    id: fields.id("id", id),
    place: optional(place, (it) => fields.place(it)),
    sizeMm: optional(change.sizeMm, (it) => fields.length("sizeMm", it, "BAD_SIZE")),
    rotation: optional(change.rotation, rotation),
    data: optional(change.data, (it) => fields.data(it)),
    properties: optional(change.properties, (it) => fields.properties(it)),
    privateProperties: optional(change.privateProperties, (it) =>
      fields.properties(it, "privateProperties"),
    ),
    expected: optional(change.expected, (it) => fields.expected(it)),
    expectedVersion: optional(change.expectedVersion, (it) =>
      fields.whole("expectedVersion", it, "WRONG_VERSION"),
    ),
    parent: parent === null ? null : optional(parent, (it) => fields.id("parent", it)),
    offset: optional(offset, (it) => fields.offset(it)),
    layer: optional(change.layer, (it) => fields.layer(it)),
    layers: optional(change.layers, (it) => fields.layers(it)),
    threshold: threshold === null ? null : optional(threshold, (it) => fields.threshold(it)),
    access: access && { verb: access.verb, layer: fields.layer(access.layer) },
    control: optional(change.control, (it) => fields.control(it)),
    radiusMm: optional(change.radiusMm, (it) => fields.length("radiusMm", it, "BAD_SIZE")),
    area: optional(change.area, (it) => fields.area(it)),
    outfit: optional(change.outfit, (it) => fields.outfit(it)),
    owner: change.owner === null ? null : optional(change.owner, (it) => account("owner", it)),
    reserved: optional(change.reserved, (it) => fields.reserved(it)),
    movement: optional(change.movement, (it) => fields.movement(it)),
    isFeatured: optional(change.isFeatured, (it) => check.boolean("isFeatured", it)),
    isForAvatar: optional(change.isForAvatar, (it) => check.boolean("isForAvatar", it)),
    acknowledgesMoves: change.acknowledgesMoves,
    acknowledgedMove: change.acknowledgedMove,
  };
}

/** Whether `value` can be sent as it is. */
export function isWhole(value: number): boolean {
  return Number.isSafeInteger(value) && value >= 0;
}

/** The name of an account, once it has been found to be one that a rule may have. */
export function account(name: string, given: unknown): string {
  const text = check.string(name, given);
  if (text && utf8.encode(text).length <= MAX_ACCOUNT_BYTES) return text;
  throw new RefusedError("BAD_RULE", name);
}

function rotation(given: Rotation): Rotation {
  const angle = (axis: keyof Rotation) => {
    const turns = check.number(`rotation.${axis}`, given?.[axis]);
    if (!Number.isFinite(turns)) check.reject(`rotation.${axis}`, `is ${turns}`);
    return Math.round(turns) & 0xffff;
  };
  return { yaw: angle("yaw"), pitch: angle("pitch"), roll: angle("roll") };
}

/** Checks the fields of a change to one object. Each method returns its field as it is to be sent. */
export class Fields {
  #id: number;

  constructor(id: number) {
    this.#id = check.number("id", id);
  }

  refuse(refusal: Refusal, name: string): never {
    throw new RefusedError(refusal, `${name} of object ${this.#id}`);
  }

  whole(name: string, value: unknown, refusal: Refusal, most = Number.MAX_SAFE_INTEGER): number {
    const number = check.number(name, value);
    return isWhole(number) && number <= most ? number : this.refuse(refusal, name);
  }

  id(name: string, value: number): number {
    return this.whole(name, value, "BAD_ID") || this.refuse("BAD_ID", name);
  }

  length(name: string, mm: number, refusal: Refusal): number {
    return this.whole(name, Math.round(check.number(name, mm)), refusal, 2 ** 32 - 1);
  }

  place(given: Place): Place {
    const along = (axis: keyof Place) => this.length(`place.${axis}`, given?.[axis], "OFF_LAND");
    return { x: along("x"), y: along("y"), z: along("z") };
  }

  offset(given: Place): Place {
    const along = (axis: keyof Place) => {
      const mm = check.number(`offset.${axis}`, given?.[axis]);
      return Math.abs(mm) < 2 ** 30 ? Math.round(mm) : this.refuse("GROUP_TOO_LARGE", "offset");
    };
    return { x: along("x"), y: along("y"), z: along("z") };
  }

  area(given: Area): Area {
    const edge = (it: keyof Area) => this.whole(`area.${it}`, given?.[it], "BAD_AREA", 2 ** 32 - 1);
    return { minX: edge("minX"), minY: edge("minY"), maxX: edge("maxX"), maxY: edge("maxY") };
  }

  data(given: Uint8Array): Uint8Array {
    const isShort = check.bytes("data", given).length <= MAX_DATA_BYTES;
    return isShort ? given : this.refuse("DATA_TOO_LONG", "data");
  }

  properties(given: unknown, list = "properties"): Record<number, Uint8Array | null> {
    const properties: Record<number, Uint8Array | null> = {};
    let total = 0;
    for (const [key, value] of check.entries(list, given)) {
      const [name, number] = [`${list}[${String(key)}]`, Number(String(key))];
      const isNumbered = /^\d+$/.test(String(key)) && number < MAX_PROPERTIES;
      if (!isNumbered) this.refuse("BAD_PROPERTY", name);
      properties[number] = value === null ? null : check.bytes(name, value);
      total += properties[number]?.length ?? 0;
    }
    if (total > MAX_PROPERTY_BYTES) this.refuse("PROPERTIES_TOO_LONG", list);
    return properties;
  }

  expected(given: Expected): Expected {
    check.record("expected", given, ["properties", "privateProperties", "owner"]);
    const { properties, privateProperties, owner } = given;
    // An owner that was read is `undefined` if there is none, and the condition must not be dropped for that.
    const namesNoOwner = owner === null || (owner === undefined && "owner" in given);
    const values = (name: string) => (list: unknown) => {
      const entries = check.entries(name, list);
      return this.properties(new Map(entries.map(([key, value]) => [key, value ?? null])), name);
    };
    return {
      properties: optional(properties, values("expected.properties")),
      privateProperties: optional(privateProperties, values("expected.privateProperties")),
      owner: namesNoOwner ? null : optional(owner, (it) => account("expected.owner", it)),
    };
  }

  outfit(given: unknown): Record<number, NewGarment | null> {
    const outfit: Record<number, NewGarment | null> = {};
    let total = 0;
    for (const [key, value] of check.entries("outfit", given)) {
      const [name, slot] = [`outfit[${String(key)}]`, Number(String(key))];
      if (!/^\d+$/.test(String(key)) || slot >= MAX_GARMENTS) this.refuse("BAD_OUTFIT", name);
      outfit[slot] = value === null ? null : this.garment(name, value as NewGarment);
      total += outfit[slot]?.data?.length ?? 0;
    }
    return total > MAX_OUTFIT_BYTES ? this.refuse("BAD_OUTFIT", "outfit") : outfit;
  }

  garment(name: string, given: NewGarment): NewGarment {
    check.record(name, given, ["offset", "rotation", "sizeMm", "data"]);
    const sizeMm = this.length(`${name}.sizeMm`, given.sizeMm, "BAD_OUTFIT");
    return {
      sizeMm: sizeMm || this.refuse("BAD_OUTFIT", name),
      offset: optional(given.offset, (it) => this.offset(it)),
      rotation: optional(given.rotation, rotation),
      data: optional(given.data, (it) => check.bytes(`${name}.data`, it)),
    };
  }

  reserved(given: Reserved): Reserved {
    const { properties = [], ...flags } = fieldsOf("reserved", given, [
      "data",
      "size",
      "outfit",
      "properties",
      "deletion",
      "place",
      "layer",
    ]);
    for (const [name, flag] of Object.entries(flags)) check.boolean(`reserved.${name}`, flag);
    const number = (it: number) =>
      this.whole("reserved.properties", it, "BAD_PROPERTY", MAX_PROPERTIES - 1);
    return { ...flags, properties: check.list("reserved.properties", properties).map(number) };
  }

  movement(given: Movement): Movement {
    check.record("movement", given, ["topSpeedMmPerS", "forbidsTeleports"]);
    return {
      topSpeedMmPerS: optional(given.topSpeedMmPerS, (it) =>
        this.length("topSpeedMmPerS", it, "BAD_RULE"),
      ),
      forbidsTeleports: optional(given.forbidsTeleports, (it) =>
        check.boolean("forbidsTeleports", it),
      ),
    };
  }

  layer(given: number): number {
    return this.whole("layer", given, "BAD_LAYER", CAMERA_LAYER);
  }

  layers(given: readonly number[]): number[] {
    const layers = new Set(check.list("layers", given).map((it) => this.layer(it)));
    return layers.size <= MAX_LAYERS ? [...layers] : this.refuse("TOO_MANY_LAYERS", "layers");
  }

  threshold(given: string): string {
    const text = typeof given === "number" ? String(given) : check.string("threshold", given);
    return isThreshold(text) ? text : this.refuse("BAD_THRESHOLD", "threshold");
  }

  control({ verb, avatar, isClaimable, term }: ControlChange): ControlChange {
    return {
      verb,
      avatar: optional(avatar, (it) => this.whole("holder", it, "BAD_ID")),
      isClaimable: optional(isClaimable, (it) => check.boolean("isClaimable", it)),
      term: verb === "set" ? undefined : this.whole("term", term, "NOT_IN_CONTROL"),
    };
  }
}
