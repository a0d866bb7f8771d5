// What a server sends, but for frames. The field numbers are those of meridian.proto.

import { type Area, readArea } from "./areas.js";
import {
  type CloseReason,
  closeReasonOf,
  MalformedError,
  type Refusal,
  refusalOf,
} from "./errors.js";
import { type JournalEntry, readEntry } from "./journal-entries.js";
import { type Garment, readGarmentMessage, readOffset, readRotation } from "./outfits.js";
import { type PrivateProperties, readPrivateProperties, readProperty } from "./properties.js";
import { type Reader } from "./reader.js";
import { type Control, readControlMessage, type ViewSettings } from "./rights.js";
import { readRuleInto, readRules } from "./rules.js";
import { nothingSaved, readSaved } from "./saved.js";
import { type Heard, readTalk } from "./talk.js";
import type { Scan, World, WorldObject } from "./world.js";

/** Close codes from this one up are about one server. Those below it are final. */
const FIRST_PASSING_CODE = 20;
const LAST_PART = 2;
export const NO_BYTES: Uint8Array = new Uint8Array();

export interface Notice {
  floor?: Uint8Array;
  answers: Answer<number>[];
  welcome?: Welcome;
  redirect?: Redirect;
  close?: Close;
  readings: Answer<WorldObject>[];
  scans: ScanPage[];
  throttled?: boolean;
  stoppedRegions?: number[];
  servers: string[];
  pushedBack?: boolean;
  maxSilenceMs?: number;
  timestamp?: Uint8Array;
  renumber?: boolean;
  ping?: number;
  report?: boolean;
  credit?: number;
  privateProperties?: PrivateProperties;
  talk?: Heard;
  greeting?: Greeting;
  moved?: boolean;
  /** What follows the notice is no frame, but the next bytes of a long message. */
  part?: { isLast: boolean };
}

/** What came of the change, read or scan with this number. */
export interface Answer<T> {
  number: number;
  outcome: T | Refusal;
  /** What the server has to add to a refusal. */
  explanation?: string;
  /** For a service's read of an id that has no object: the avatar that is logged out, with all that is saved for it. */
  saved?: T;
  /** For a deal: the object that its refusal is about. */
  part?: number;
}

export interface ScanPage extends Answer<Scan> {
  moreFollow?: boolean;
  /** Present if it answers a read of a journal with any entries. */
  journal?: JournalEntry[];
}

export interface Greeting {
  ticket: Uint8Array;
}

export interface Welcome {
  ticket: Uint8Array;
  world: World;
  window: number;
  copies: number;
  features?: number;
  strideMm?: number;
  server?: number;
  rulingWindow?: number;
}

export interface Redirect {
  urls: string[];
  transfer?: Uint8Array;
  isLeaving?: boolean;
}

export interface Close {
  reason: CloseReason;
  isFinal: boolean;
  message: string;
  retryAfterMs: number;
}

/** Reads the notice at the start of a message, and leaves `message` at its frame. */
export function readNotice(message: Reader): Notice {
  const notice: Notice = { answers: [], readings: [], scans: [], servers: [] };
  let sequences: number[] = [];
  let outcomes: number[] = [];
  const explanations = new Map<number, { explanation: string }>();
  message.fields({
    1: (field) => (notice.floor = field.bytes()),
    2: (field) => (sequences = field.varints()),
    3: (field) => (outcomes = field.varints()),
    4: (field) => (notice.welcome = readWelcome(field)),
    5: (field) => (notice.redirect = readRedirect(field)),
    6: (field) => (notice.close = readClose(field)),
    7: (field) => notice.readings.push(readReading(field)),
    8: (field) => notice.scans.push(readScanned(field)),
    9: (field) => (notice.throttled = field.varint() !== 0),
    10: (field) => (notice.stoppedRegions = field.varints()),
    11: (field) => notice.servers.push(field.string()),
    32: (field) => (notice.maxSilenceMs = field.varint()),
    12: (field) => (notice.pushedBack = field.varint() !== 0),
    13: (field) => (notice.timestamp = field.bytes()),
    14: (field) => (notice.renumber = field.varint() !== 0),
    15: (field) => (notice.ping = field.varint()),
    16: (field) => (notice.greeting = readGreeting(field)),
    17: (field) => (notice.moved = field.varint() !== 0),
    18: (field) => (notice.part = { isLast: field.varint() === LAST_PART }),
    33: (field) => explanations.set(...readExplanation(field)),
    34: (field) => (notice.privateProperties = readPrivateProperties(field)),
    46: (field) => (notice.credit = field.varint()),
    45: (field) => (notice.report = field.varint() !== 0),
    70: (field) => (notice.talk = readTalk(field)),
  });
  notice.answers = sequences.map((number, index) => {
    const zigzag = outcomes[index];
    if (!zigzag) throw new MalformedError("an answer has no outcome");
    const outcome = zigzag % 2 === 0 ? zigzag / 2 : refusalOf((zigzag + 1) / 2);
    return { number, outcome, ...explanations.get(number) };
  });
  return notice;
}

function readExplanation(message: Reader): [sequence: number, { explanation: string }] {
  let [sequence, explanation] = [0, ""];
  message.fields({
    1: (field) => (sequence = field.varint()),
    2: (field) => (explanation = field.string()),
  });
  return [sequence, { explanation }];
}

function readGreeting(message: Reader): Greeting {
  const greeting = { ticket: NO_BYTES };
  message.fields({ 2: (field) => (greeting.ticket = field.bytes()) });
  return greeting;
}

function readWelcome(message: Reader): Welcome {
  const world = { name: "", columns: 0, rows: 0, regionSideMm: 0, threshold: "", avatarGraceMs: 0 };
  const welcome: Welcome = { ticket: NO_BYTES, world, window: 0, copies: 0 };
  message.fields({
    1: (field) => (welcome.ticket = field.bytes()),
    2: (field) =>
      field.fields({
        1: (field) => (world.name = field.string()),
        2: (field) => (world.columns = field.varint()),
        3: (field) => (world.rows = field.varint()),
        4: (field) => (world.regionSideMm = field.varint()),
        5: (field) => (world.threshold = field.string()),
        6: (field) => (world.avatarGraceMs = field.varint()),
      }),
    3: (field) => (welcome.window = field.varint()),
    4: (field) => (welcome.copies = field.varint()),
    5: (field) => (welcome.features = field.varint()),
    10: (field) => (welcome.strideMm = field.varint()),
    15: (field) => (welcome.server = field.varint()),
    16: (field) => (welcome.rulingWindow = field.varint()),
  });
  return welcome;
}

function readRedirect(message: Reader): Redirect {
  const redirect: Redirect = { urls: [] };
  message.fields({
    1: (field) => redirect.urls.push(field.string()),
    2: (field) => (redirect.transfer = field.bytes()),
    3: (field) => (redirect.isLeaving = field.varint() !== 0),
  });
  return redirect;
}

function readClose(message: Reader): Close {
  const close = { message: "", retryAfterMs: 0 };
  let code = 0;
  message.fields({
    1: (field) => (code = field.varint()),
    2: (field) => (close.message = field.string()),
    3: (field) => (close.retryAfterMs = field.varint()),
  });
  return { reason: closeReasonOf(code), isFinal: code < FIRST_PASSING_CODE, ...close };
}

function readReading(message: Reader): Answer<WorldObject> {
  const answer: Answer<WorldObject> = { number: 0, outcome: "UNKNOWN_ID" };
  let saved: Partial<WorldObject> | undefined;
  message.fields({
    1: (field) => (answer.number = field.varint()),
    2: (field) => (answer.outcome = refusalOf(field.varint())),
    3: (field) => (answer.outcome = readObject(field)),
    // Only a client that would be told what is saved is told the revocations.
    4: (field) => {
      field.nested();
      saved ??= {};
    },
    5: (field) => (saved = { ...saved, ...readSaved(field) }),
  });
  if (saved && answer.outcome === "UNKNOWN_ID") answer.saved = { ...nothingSaved(), ...saved };
  return answer;
}

function readScanned(message: Reader): ScanPage {
  const scan: Scan = {
    owned: [],
    departed: [],
    away: [],
    avatars: [],
    revoked: [],
    parcels: [],
    bans: [],
  };
  const answer: ScanPage = { number: 0, outcome: scan };
  message.fields({
    1: (field) => (answer.number = field.varint()),
    2: (field) => (answer.outcome = refusalOf(field.varint())),
    3: (field) => scan.owned.push(readObject(field)),
    4: (field) => scan.departed.push(readObject(field)),
    5: (field) => (scan.away = field.varints()),
    6: (field) => (scan.avatars = field.varints()),
    9: (field) => (answer.moreFollow = field.varint() !== 0),
    11: (field) => readRuleInto(scan, field),
    80: (field) => (answer.part = field.varint()),
    85: (field) => (answer.journal ??= []).push(readEntry(field, readObject)),
    8: (field) => {
      const revoked = { avatar: 0, layers: [] as number[] };
      field.fields({
        1: (field) => (revoked.avatar = field.varint()),
        2: (field) => (revoked.layers = field.varints()),
      });
      scan.revoked.push(revoked);
    },
  });
  return answer;
}

function readObject(message: Reader): WorldObject {
  const place = { x: 0, y: 0, z: 0 };
  const rotation = { yaw: 0, pitch: 0, roll: 0 };
  const properties = new Map<number, Uint8Array>();
  const outfit = new Map<number, Garment>();
  const object = {
    id: 0,
    version: 0,
    place,
    sizeMm: 0,
    rotation,
    data: NO_BYTES,
    isAvatar: false,
    properties,
  };
  const rights: { layer?: number; control?: Control; settings?: ViewSettings; area?: Area } = {};
  const addSettings = (more: object) =>
    (rights.settings = { layers: [], ...rights.settings, ...more });
  message.fields({
    1: (field) => (object.id = field.varint()),
    2: (field) => (object.version = field.varint()),
    3: (field) =>
      field.fields({
        1: (field) => (place.x = field.varint()),
        2: (field) => (place.y = field.varint()),
        3: (field) => (place.z = field.varint()),
      }),
    4: (field) => (object.sizeMm = field.varint()),
    5: (field) => (object.rotation = readRotation(field)),
    6: (field) => (object.data = field.bytes()),
    8: (field) => (object.isAvatar = field.varint() !== 0),
    9: (field) => (rights.layer = field.varint()),
    10: (field) => (rights.control = readControlMessage(field)),
    14: (field) => addSettings({ threshold: field.string() }),
    15: (field) => addSettings({ layers: field.varints() }),
    16: (field) => (rights.area = readArea(field)),
    11: (field) => properties.set(...readProperty(field)),
    7: (field) => Object.assign(object, { parent: field.varint() }),
    12: (field) => (object.place = readOffset(field)),
    20: (field) => Object.assign(object, { isFeatured: field.varint() !== 0 }),
    21: (field) => outfit.set(...readGarmentMessage(field)),
    22: (field) => Object.assign(object, readRules(field)),
  });
  return { ...object, ...rights, ...(outfit.size > 0 && { outfit }) };
}
