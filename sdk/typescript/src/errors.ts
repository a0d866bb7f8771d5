/** Each refusal's code, and what it means. */
const REFUSALS = {
  BAD_ID: [1, "ids are whole numbers from 1 to 2^53 - 1"],
  OFF_LAND: [2, "the place is off the land, or higher than 4,096 m"],
  BAD_SIZE: [3, "sizes run from 1 mm to 500 m"],
  DATA_TOO_LONG: [4, "an object or an event carries at most 1,024 bytes of data"],
  UNKNOWN_ID: [5, "no object has this id; create it first"],
  DUPLICATE_ID: [6, "an object already has this id; choose another, or change that one"],
  WRONG_VERSION: [7, "the object is not at the expected version; read it and try again"],
  SUPERSEDED: [8, "a newer login has taken this avatar over"],
  UNAVAILABLE: [
    9,
    "the object's region has no majority of its replicas; try again once they are back",
  ],
  FORBIDDEN: [10, "this login may not do that"],
  OVER_LIMIT: [
    11,
    "the change is over a cap on players' speed, sizes, objects, loads or properties",
  ],
  FORGOTTEN: [12, "the retry is too old to recognise, and may have taken effect; read the object"],
  UNKNOWN_PARENT: [13, "there is no such parent; create it first"],
  WRONG_PARENT: [14, "an object with a parent takes an offset, and one without takes a place"],
  CYCLE: [15, "an object can't hang from itself, or from anything that hangs from it"],
  GROUP_TOO_LARGE: [
    16,
    "a group has at most 384 objects, 8 levels and 500 m of offsets below its root",
  ],
  BAD_LAYER: [
    18,
    "layers run from 0, which can't be granted or revoked, to 2^32 - 2; a revoked one can't be pinned",
  ],
  TOO_MANY_LAYERS: [
    19,
    "a viewer sees at most 64 layers and has at most 256 revoked; withdraw some",
  ],
  BAD_THRESHOLD: [20, "a viewer's own threshold is a plain decimal, no finer than the world's"],
  WRONG_KIND: [
    21,
    "only an avatar has a threshold and granted layers, and only other objects have control",
  ],
  NOT_IN_CONTROL: [
    22,
    "this player has no control of the object in that term, or may not claim it",
  ],
  BAD_PROPERTY: [23, "properties are numbered from 0 to 63"],
  PROPERTIES_TOO_LONG: [24, "an object's properties come to at most 4,096 bytes; clear some first"],
  BAD_AREA: [25, "a subscriber's area is at most one region and a margin, in whole millimetres"],
  BAD_OUTFIT: [
    30,
    "an outfit has slots 0 to 39 and 2,048 bytes of data, and a garment a size and an offset of up to 5 m",
  ],
  BAD_RULE: [
    31,
    "an account has 1 to 256 bytes and a reason 1,024; a parcel lies on the land, for up to 128 accounts",
  ],
  NOT_OWNER: [32, "the object belongs to another account"],
  RESERVED: [33, "the change names a field that is reserved to the game's services"],
  TOO_FAST: [34, "the move is over the top speed that the game has set, and may not be a teleport"],
  MOVED: [35, "a service has moved the avatar, and this move was made before the client knew"],
  ON_PARCEL: [36, "the change would put an object on a parcel that is reserved for other accounts"],
  WRONG_VALUE: [37, "the object doesn't have the expected values; read it and try again"],
  BAD_CONDITION: [
    38,
    "a version says nothing of private properties; name the values that you expect instead",
  ],
  BAD_FILTER: [
    39,
    "a filter names an owner of 1 to 256 bytes, a range of ids, a layer or an area, each with its lower end first",
  ],
  BAD_DEAL: [
    50,
    "a deal has an id of 1 to 64 bytes and 1 to 16 different objects; it sets only their data, properties, private properties and owners, or detaches them, and names only what is private or reserved of an avatar",
  ],
  IN_DEAL: [51, "a deal that is under way has the object; read it and try again"],
  DUPLICATE_DEAL: [52, "a deal between other objects has been made with this id; choose another"],
  NO_JOURNAL: [60, "the region keeps no journal; a service must first turn that on"],
  BAD_CURSOR: [
    61,
    "the cursor is not that of an entry in this region's journal; pass one as it was given",
  ],
  BAD_JOURNAL_SIZE: [
    62,
    "a region's journal keeps from 4,096 to 67,108,864 bytes, or 0 to turn it off",
  ],
} as const;

const CLOSE_REASONS = {
  1: "MALFORMED",
  2: "WRONG_PROTOCOL",
  3: "UNAUTHENTICATED",
  4: "TOKEN_EXPIRED",
  5: "FORBIDDEN",
  6: "BAD_TICKET",
  7: "SUPERSEDED",
  8: "AVATAR_GONE",
  9: "OVER_LIMIT",
  10: "BANNED",
  20: "TOO_SLOW",
  21: "BUSY",
  22: "UNAVAILABLE",
} as const;

/** What each failure of a call or a message means. Their codes count from 1. */
const FAILURES = {
  NO_LISTENER: "no service answers calls, or that player is not connected",
  INTERRUPTED: "no answer will come, so it may or may not have been delivered",
  CONGESTED: "its receiver is too far behind; try again later",
  NOT_ALLOWED: "only a service sends messages, and an operator makes no calls",
  TOO_LONG: "a call, a reply or a message carries at most 4,096 bytes",
} as const;

/** Why a call or a message failed. Only after `INTERRUPTED` may it have been delivered. */
export type Failure = keyof typeof FAILURES;

/** Why a request was refused. Every one but `FORGOTTEN` means that it had no effect. */
export type Refusal = keyof typeof REFUSALS;

/** Why a server closed a connection. */
export type CloseReason = (typeof CLOSE_REASONS)[keyof typeof CLOSE_REASONS] | "UNSPECIFIED";

export function refusalOf(code: number): Refusal {
  const refusal = Object.entries(REFUSALS).find(([, [its]]) => its === code)?.[0];
  if (refusal === undefined) throw new MalformedError(`a refusal has the unknown code ${code}`);
  return refusal as Refusal;
}

export function failureOf(code: number): Failure {
  return (Object.keys(FAILURES)[code - 1] ?? "INTERRUPTED") as Failure;
}

export function closeReasonOf(code: number): CloseReason {
  return CLOSE_REASONS[code as keyof typeof CLOSE_REASONS] ?? "UNSPECIFIED";
}

/** Any failure of this SDK. A change left unanswered by a session's end may have taken effect. */
export class MeridianError extends Error {}

/** This one request was refused. The session goes on. */
export class RefusedError extends MeridianError {
  override readonly name = "RefusedError";

  constructor(
    readonly refusal: Refusal,
    subject: string,
    explanation: string = REFUSALS[refusal][1],
    /** For a deal: the id of the part that the servers refused, if it was one part. */
    readonly part?: number,
  ) {
    super(`${subject}${part === undefined ? "" : `, object ${part}`}: ${explanation}`);
  }
}

/** This one call or message failed. The session goes on. */
export class TalkError extends MeridianError {
  override readonly name = "TalkError";

  constructor(readonly failure: Failure) {
    super(FAILURES[failure]);
  }
}

/** A call was wrong, and did nothing. The message names the argument. The session goes on. */
export class ArgumentError extends MeridianError {
  override readonly name = "ArgumentError";
}

/** This one request was not taken, because too many are waiting. The session goes on. */
export class FullError extends MeridianError {
  override readonly name = "FullError";
}

/** A server ended the session, for example because its token has expired. */
export class ClosedError extends MeridianError {
  override readonly name = "ClosedError";

  constructor(
    readonly reason: CloseReason,
    message: string,
  ) {
    super(`the server ended the session (${reason}): ${message}`);
  }
}

/** No server welcomed the client within its `patienceMs`, which ended the session. */
export class UnreachableError extends MeridianError {
  override readonly name = "UnreachableError";
}

/** A server broke the protocol, which ended the session. The set can no longer be trusted. */
export class MalformedError extends MeridianError {
  override readonly name = "MalformedError";
}

/** The client itself ended the session. */
export class StoppedError extends MeridianError {
  override readonly name = "StoppedError";
}
