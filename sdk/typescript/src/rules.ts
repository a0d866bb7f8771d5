// A game's own rules: their types, and how they are read.

import { type Area, readArea } from "./areas.js";
import { type Properties, readProperty } from "./properties.js";
import type { Reader } from "./reader.js";
import type { Scan } from "./world.js";

/** The fields of an object that only services may set. */
export interface Reserved {
  readonly data?: boolean;
  readonly size?: boolean;
  readonly outfit?: boolean;
  /** Their numbers. */
  readonly properties?: readonly number[];
  /** The locks, which no avatar may have: no player deletes it, moves it, or changes its layer. */
  readonly deletion?: boolean;
  readonly place?: boolean;
  readonly layer?: boolean;
}

/** How players may move an avatar or a vehicle. */
export interface Movement {
  /** Takes the place of the cluster's cap on speed. Any faster move is a teleport. */
  readonly topSpeedMmPerS?: number;
  readonly forbidsTeleports?: boolean;
}

/** What only a service may set on an object. Each takes the place of all that it had of that kind. */
export interface Rules {
  /** The account whose it is, or `null` for none. A player reads "" in place of any but its own. */
  readonly owner?: string | null;
  readonly reserved?: Reserved;
  readonly movement?: Movement;
  /** Whether viewers in a crowd get its changes as promptly as their neighbours'. */
  readonly isFeatured?: boolean;
}

/** An area on which only these accounts may build. */
export interface Parcel {
  readonly area: Area;
  readonly accounts: readonly string[];
  /** If it has one, it binds only what is seen on that layer. */
  readonly layer?: number;
}

/** Keeps an account out of the world. */
export interface Ban {
  readonly account: string;
  /** In seconds since 1970. */
  readonly untilS: number;
  /** What the player is told. */
  readonly reason: string;
}

export const [MAX_ACCOUNT_BYTES, MAX_REASON_BYTES, MAX_PARCEL_ACCOUNTS] = [256, 1024, 128];

/** An object's rules, as a read or a scan carries them. */
export function readRules(message: Reader): Rules & { privateProperties?: Properties } {
  const privateProperties = new Map<number, Uint8Array>();
  const rules: { owner?: string; reserved?: Reserved; movement?: Movement } = {};
  message.fields({
    1: (field) => (rules.owner = field.string()),
    2: (field) => (rules.reserved = readReserved(field)),
    3: (field) => (rules.movement = readMovement(field)),
    5: (field) => privateProperties.set(...readProperty(field)),
  });
  return privateProperties.size > 0 ? { ...rules, privateProperties } : rules;
}

/** Adds one of a scan's rules to its parcels or its bans. */
export function readRuleInto({ parcels, bans }: Scan, message: Reader): void {
  message.fields({
    1: (field) => parcels.push(readParcel(field)),
    2: (field) => bans.push(readBan(field)),
  });
}

export function readReserved(message: Reader): Reserved {
  const reserved = { data: false, size: false, outfit: false, properties: [] as number[] };
  const numbers = (byte: number, at: number) =>
    [0, 1, 2, 3, 4, 5, 6, 7].filter((bit) => byte & (1 << bit)).map((bit) => 8 * at + bit);
  message.fields({
    1: (field) => (reserved.data = field.varint() !== 0),
    2: (field) => (reserved.size = field.varint() !== 0),
    3: (field) => (reserved.outfit = field.varint() !== 0),
    4: (field) => (reserved.properties = [...field.bytes(8)].flatMap(numbers)),
    5: (field) => Object.assign(reserved, { deletion: field.varint() !== 0 }),
    6: (field) => Object.assign(reserved, { place: field.varint() !== 0 }),
    7: (field) => Object.assign(reserved, { layer: field.varint() !== 0 }),
  });
  return reserved;
}

export function readMovement(message: Reader): Movement {
  const movement: { topSpeedMmPerS?: number; forbidsTeleports: boolean } = {
    forbidsTeleports: false,
  };
  message.fields({
    1: (field) => (movement.topSpeedMmPerS = field.varint()),
    2: (field) => (movement.forbidsTeleports = field.varint() !== 0),
  });
  return movement;
}

function readParcel(message: Reader): Parcel {
  const parcel = { area: { minX: 0, minY: 0, maxX: 0, maxY: 0 }, accounts: [] as string[] };
  message.fields({
    1: (field) => (parcel.area = readArea(field)),
    2: (field) => parcel.accounts.push(field.string()),
    4: (field) => Object.assign(parcel, { layer: field.varint() }),
  });
  return parcel;
}

function readBan(message: Reader): Ban {
  const ban = { account: "", untilS: 0, reason: "" };
  message.fields({
    1: (field) => (ban.account = field.string()),
    2: (field) => (ban.untilS = field.varint()),
    3: (field) => (ban.reason = field.string()),
  });
  return ban;
}
