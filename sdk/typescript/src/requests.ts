// What a client sends. The field numbers are those of meridian.proto.

import type { Area } from "./areas.js";
import type { Filter } from "./finds.js";
import type { NewGarment } from "./outfits.js";
import type { Expected, ExpectedValues } from "./properties.js";
import type { Ban, Reserved } from "./rules.js";
import type { Addressee } from "./talk.js";
import * as utf8 from "./utf8.js";
import type { Change, Place } from "./world.js";

const PROTOCOL = 2;
const FIXED_64 = 1;
const DEAL_TAG = varint((80 << 3) | 2);
const VERBS = { update: 0, create: 1, login: 2, delete: 3, deleteWithChildren: 4, emit: 10 };
const ACCESS_VERBS = { grant: 0, revoke: 1, withdraw: 2, pin: 3 };
const CONTROL_VERBS = { set: 0, claim: 1, use: 2, release: 3 };
const [EXTRAS, EVENTS, PARTS] = [0x01, 0x20, 0x40];
const [PACKED, TALK] = [0x80, 0x10000];
export const [REPORTS, MERGES, RULES] = [0x200, 0x400, 0x1000];
/** The optional parts of the protocol that this SDK understands. */
export const FEATURES = EXTRAS | EVENTS | PARTS | PACKED | REPORTS | MERGES | RULES | TALK;

/** A longer run of bytes stays in one piece, or each message around it would copy it number by number. */
const MOST_LOOSE_BYTES = 64;

/** Encoded bytes, singly or in runs. */
export type Encoded = (number | Uint8Array)[];

export function sizeOf(encoded: Encoded): number {
  let size = 0;
  for (const it of encoded) size += typeof it === "number" ? 1 : it.length;
  return size;
}

export function joined(encoded: Encoded): Uint8Array<ArrayBuffer> {
  const all = new Uint8Array(sizeOf(encoded));
  let at = 0;
  for (const it of encoded) {
    if (typeof it === "number") all[at++] = it;
    else {
      all.set(it, at);
      at += it.length;
    }
  }
  return all;
}

export interface Hello {
  token: string;
  ticket: Uint8Array;
  avatar: number;
  near: Place | undefined;
  transfer: Uint8Array | undefined;
  features: number;
}

export interface Watch {
  floor: Uint8Array;
  held: readonly { id: number; version: number; parent?: number }[];
}

/** Changes that share a timestamp, and are all new or all resent. */
export interface Submit {
  changes: Encoded[];
  timestamp: Uint8Array | undefined;
  isResent: boolean;
  framesTaken?: number;
  merges?: Encoded[];
}

export function hello(it: Hello): Encoded {
  return message(1, [
    ...number(1, PROTOCOL),
    ...bytes(2, utf8.encode(it.token)),
    ...bytes(3, it.ticket),
    ...number(4, it.avatar),
    ...(it.near ? triple(5, it.near.x, it.near.y, it.near.z) : []),
    ...bytes(6, it.transfer ?? []),
    ...number(7, it.features),
  ]);
}

export function watch(it: Watch): Encoded {
  const ids = it.held.flatMap(({ id }) => varint(id));
  const versions = it.held.flatMap(({ version }) => varint(version));
  const hasParents = it.held.some(({ parent }) => parent);
  const parents = hasParents ? it.held.flatMap(({ parent }) => varint(parent ?? 0)) : [];
  return message(2, [
    ...bytes(1, it.floor),
    ...bytes(2, ids),
    ...bytes(3, versions),
    ...bytes(12, parents),
  ]);
}

/** One change, as a field of a Submit. */
export function change(sequence: number, it: Change): Encoded {
  return changeAs(2, sequence, it);
}

function changeAs(field: number, sequence: number, it: Change): Encoded {
  const { place, sizeMm, rotation, data, expectedVersion, parent, offset } = it;
  return message(field, [
    ...number(1, sequence),
    ...number(2, it.id),
    ...number(3, VERBS[it.verb]),
    ...(place ? triple(4, place.x, place.y, place.z) : []),
    ...optional(5, sizeMm),
    ...(rotation ? triple(6, rotation.yaw, rotation.pitch, rotation.roll) : []),
    ...(data ? message(7, data) : []),
    ...optional(8, expectedVersion),
    ...optional(9, parent === null ? 0 : parent),
    ...(offset ? triple(10, zigzag(offset.x), zigzag(offset.y), zigzag(offset.z)) : []),
    ...properties(11, it.properties),
    ...rights(it),
    ...optional(25, it.radiusMm),
    ...(it.area ? area(26, it.area) : []),
    ...optional(30, it.isFeatured === undefined ? undefined : Number(it.isFeatured)),
    ...Object.entries(it.outfit ?? {}).flatMap(([slot, worn]) => garment(Number(slot), worn)),
    ...rules(it),
    ...number(33, Number(it.acknowledgesMoves ?? false)),
    ...optional(34, it.acknowledgedMove),
    ...(it.expected ? message(35, message(6, expected(it.expected))) : []),
  ]);
}

function properties(field: number, values: ExpectedValues = {}): Encoded {
  const each = Object.entries(values).map(([which, value]) =>
    message(field, number(1, Number(which)).concat(bytes(2, value ?? []))),
  );
  return ([] as Encoded).concat(...each);
}

function expected(it: Expected): Encoded {
  const owner = it.owner === undefined ? [] : message(3, utf8.encode(it.owner ?? ""));
  return properties(1, it.properties).concat(properties(2, it.privateProperties), owner);
}

function area(field: number, { minX, minY, maxX, maxY }: Area): Encoded {
  return message(
    field,
    [minX, minY, maxX, maxY].flatMap((mm, at) => number(at + 1, mm)),
  );
}

function garment(slot: number, worn: NewGarment | null): Encoded {
  const { offset, rotation, sizeMm = 0, data = [] } = worn ?? {};
  return message(31, [
    ...number(1, slot),
    ...(offset ? triple(2, zigzag(offset.x), zigzag(offset.y), zigzag(offset.z)) : []),
    ...(rotation ? triple(3, rotation.yaw, rotation.pitch, rotation.roll) : []),
    ...number(4, sizeMm),
    ...bytes(5, data),
  ]);
}

function rules({
  owner,
  reserved,
  movement,
  isForAvatar = false,
  privateProperties,
}: Change): Encoded {
  const ofMovement = movement && [
    ...optional(1, movement.topSpeedMmPerS),
    ...number(2, Number(movement.forbidsTeleports ?? false)),
  ];
  // An empty list of private properties is named too, so that the update takes no version.
  return (privateProperties ? message : bytes)(32, [
    ...(owner === undefined ? [] : message(1, utf8.encode(owner ?? ""))),
    ...(reserved ? message(2, reservedFields(reserved)) : []),
    ...(ofMovement ? message(3, ofMovement) : []),
    ...number(4, Number(isForAvatar)),
    ...properties(5, privateProperties),
  ]);
}

function reservedFields(reserved: Reserved): Encoded {
  const { data, size, outfit, properties: numbers = [], deletion, place, layer } = reserved;
  const byte = (at: number) =>
    numbers.reduce((bits, it) => bits | (it >> 3 === at ? 1 << (it & 7) : 0), 0);
  const flags = [data, size, outfit].flatMap((isSet, at) => number(at + 1, isSet ? 1 : 0));
  const locks = [deletion, place, layer].flatMap((isSet, at) => number(at + 5, isSet ? 1 : 0));
  return [...flags, (4 << 3) | FIXED_64, ...[0, 1, 2, 3, 4, 5, 6, 7].map(byte), ...locks];
}

/** What a change says of layers, control and a viewer's settings. */
function rights({ layer, threshold, layers = [], access, control }: Change): Encoded {
  const ofAccess = access && [...number(1, ACCESS_VERBS[access.verb]), ...number(2, access.layer)];
  const ofControl = control && [
    ...number(1, CONTROL_VERBS[control.verb]),
    ...optional(2, control.avatar),
    ...number(3, Number(control.isClaimable ?? false)),
    ...number(4, control.term ?? 0),
  ];
  return [
    ...optional(12, layer),
    ...(threshold === undefined ? [] : message(13, utf8.encode(threshold ?? ""))),
    ...bytes(14, layers.flatMap(varint)),
    ...(ofAccess ? message(15, ofAccess) : []),
    ...(ofControl ? message(20, ofControl) : []),
  ];
}

/** Says that a move stands for the `replaced` ones, as a field of a Submit. */
export function merge(sequence: number, replaced: readonly number[]): Encoded {
  return message(11, [...number(1, sequence), ...bytes(2, replaced.flatMap(varint))]);
}

export function submit(answersRead: number, it: Submit): Encoded {
  return message(3, [
    ...number(1, answersRead),
    ...it.changes.flat(),
    ...bytes(3, it.timestamp ?? []),
    ...number(4, Number(it.isResent)),
    ...number(10, it.framesTaken ?? 0),
    ...(it.merges ?? []).flat(),
  ]);
}

export function read(request: number, id: number): Encoded {
  return message(4, [...number(1, request), ...number(2, id)]);
}

export function scan(request: number, region: number): Encoded {
  return message(5, [...number(1, request), ...number(2, region)]);
}

export function find(request: number, { owner, ids, layer, area: where }: Filter): Encoded {
  const filter = [
    ...(owner === undefined ? [] : message(1, utf8.encode(owner))),
    ...(ids ? message(2, [...number(1, ids[0]), ...number(2, ids[1])]) : []),
    ...optional(3, layer),
    ...(where ? area(4, where) : []),
  ];
  return message(5, [...number(1, request), ...message(4, filter)]);
}

/** With `keepBytes` it sets the journal's size, and reads nothing. */
export function journal(
  request: number,
  region: number,
  after: string,
  keepBytes?: number,
): Encoded {
  const asked = keepBytes === undefined ? bytes(3, utf8.encode(after)) : optional(4, keepBytes);
  return message(85, [...number(1, request), ...number(2, region), ...asked]);
}

/** With no `accounts` at all, it frees the parcel. */
export function parcel(
  request: number,
  where: Area,
  accounts?: readonly string[],
  layer?: number,
): Encoded {
  const terms = accounts?.flatMap((it) => message(2, utf8.encode(it))) ?? number(3, 1);
  return setRule(request, message(1, [...area(1, where), ...terms, ...optional(4, layer)]));
}

export function ban(request: number, { account, untilS, reason }: Ban): Encoded {
  const [who, why] = [utf8.encode(account), utf8.encode(reason)];
  return setRule(request, message(2, [...bytes(1, who), ...number(2, untilS), ...bytes(3, why)]));
}

function setRule(request: number, rule: Encoded): Encoded {
  return message(30, [...number(1, request), ...message(2, rule)]);
}

/** Adds its `attempt` to a query that is a SetRule. A Protobuf reader joins the two parts. */
export function withAttempt(query: Encoded, attempt: number): Encoded {
  return attempt > 0 ? query.concat(message(30, number(3, attempt))) : query;
}

export function transact(request: number, deal: string, parts: readonly Change[]): Encoded {
  const head = number(1, request).concat(bytes(2, utf8.encode(deal)));
  return message(80, head.concat(...parts.map((it) => changeAs(3, 0, it))));
}

/** Adds its `timestamp` to a Transact, in the same way. */
export function withTimestamp(deal: Encoded, timestamp: Uint8Array | undefined): Encoded {
  return deal.concat(message(80, bytes(4, timestamp ?? [])));
}

/** The same for the `attempt` of a query that is a Journal. Any other query stays as it is. */
export function withJournalAttempt(query: Encoded, isResent: boolean): Encoded {
  const attempt = message(85, optional(5, Number(isResent)));
  return query[0] === attempt[0] && query[1] === attempt[1] ? query.concat(attempt) : query;
}

/** Whether a query is a Transact. */
export function isDeal([low, high]: Encoded): boolean {
  return low === DEAL_TAG[0] && high === DEAL_TAG[1];
}

export function setBudget(
  bytesPerS: number,
  spendAll: boolean,
  lessDetail: boolean,
  framesPerS = 0,
): Encoded {
  const wishes = [...number(2, Number(spendAll)), ...number(3, Number(lessDetail))];
  return message(6, [...number(1, bytesPerS), ...wishes, ...number(4, framesPerS)]);
}

export function pong(ping: number): Encoded {
  return message(7, number(1, ping));
}

export function renew(token: string): Encoded {
  return message(8, bytes(1, utf8.encode(token)));
}

export function askAfter(server: number): Encoded {
  return message(15, number(1, server));
}

export function call(request: number, payload: Uint8Array): Encoded {
  return say(1, number(1, request).concat(bytes(2, payload)));
}

export function send(request: number, payload: Uint8Array, to: Addressee): Encoded {
  const whom = "account" in to ? message(3, utf8.encode(to.account)) : optional(4, to.avatar);
  return say(2, number(1, request).concat(bytes(2, payload), whom));
}

export function offer(takesCalls: boolean): Encoded {
  return say(3, number(1, Number(takesCalls)));
}

/** A service is closing, and has read nothing after `lastCall`. */
export function lastOffer(lastCall: number): Encoded {
  return say(3, optional(2, lastCall));
}

export function reply(call: number, payload: Uint8Array | undefined): Encoded {
  return say(4, number(1, call).concat(payload ? message(2, payload) : []));
}

function say(field: number, content: Encoded): Encoded {
  return message(70, message(field, content));
}

function varint(value: number): Encoded {
  if (!(Number.isSafeInteger(value) && value >= 0)) throw new RangeError(`${value} can't be sent`);
  const encoded = [];
  for (; value >= 0x80; value = Math.floor(value / 0x80)) encoded.push((value % 0x80) | 0x80);
  encoded.push(value);
  return encoded;
}

/** A signed number, with its sign in the lowest bit. */
function zigzag(value: number): number {
  return value < 0 ? -2 * value - 1 : 2 * value;
}

/** A number whose presence matters, even when it is 0. */
function optional(field: number, value: number | undefined): Encoded {
  return value === undefined ? [] : [...varint(field << 3), ...varint(value)];
}

function number(field: number, value: number): Encoded {
  return value === 0 ? [] : optional(field, value);
}

/** A field with a length, which is sent even when it is empty. */
function message(field: number, content: Encoded | Uint8Array): Encoded {
  const size = Array.isArray(content) ? sizeOf(content) : content.length;
  const head = [...varint((field << 3) | 2), ...varint(size)];
  if (Array.isArray(content)) return head.concat(content);
  // It is a copy, since a request may be sent again after its caller has used the array for another.
  if (size > MOST_LOOSE_BYTES) return [...head, new Uint8Array(content)];
  for (let at = 0; at < content.length; at++) head.push(content[at]!);
  return head;
}

function bytes(field: number, content: Encoded | Uint8Array): Encoded {
  return content.length === 0 ? [] : message(field, content);
}

function triple(field: number, first: number, second: number, third: number): Encoded {
  return message(field, [...number(1, first), ...number(2, second), ...number(3, third)]);
}
