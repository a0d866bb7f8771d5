export type { Area, Subscription } from "./areas.js";
export { Client } from "./client.js";
export type { Socket } from "./connection.js";
export type { DealPart } from "./deals.js";
export {
  ArgumentError,
  type CloseReason,
  ClosedError,
  type Failure,
  FullError,
  MalformedError,
  MeridianError,
  type Refusal,
  RefusedError,
  StoppedError,
  TalkError,
  UnreachableError,
} from "./errors.js";
export type { ClientEvents } from "./events.js";
export type { Filter } from "./finds.js";
export { Interpolator, type InterpolatorOptions } from "./interpolator.js";
export type { JournalEdit, JournalEntry, JournalGap } from "./journal-entries.js";
export type { Options } from "./options.js";
export type { Garment, NewGarment, OutfitPatch } from "./outfits.js";
export type { Expected, Properties, PropertyPatch } from "./properties.js";
export { CAMERA_LAYER, type Control, SOMEONE_ELSE, type ViewSettings } from "./rights.js";
export type { Ban, Movement, Parcel, Reserved, Rules } from "./rules.js";
export type { Addressee, Call, CallHandler } from "./talk.js";
export type {
  Avatar,
  Camera,
  Condition,
  InTerm,
  NewChild,
  NewObject,
  OnValues,
  Patch,
  Place,
  Pose,
  Reach,
  Rotation,
  Scan,
  World,
  WorldObject,
} from "./world.js";
