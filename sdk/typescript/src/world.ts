import type { Area } from "./areas.js";
import type { Garment, OutfitPatch } from "./outfits.js";
import type { Expected, Properties, PropertyPatch } from "./properties.js";
import type { Access, Control, ControlChange, ViewSettings } from "./rights.js";
import type { Ban, Parcel, Rules } from "./rules.js";

/** A point in the world, in whole millimetres. `x` and `y` lie on the land, and `z` is height. */
export interface Place {
  readonly x: number;
  readonly y: number;
  readonly z: number;
}

/** Which way an object faces, in 65,536ths of a turn about each axis. */
export interface Rotation {
  readonly yaw: number;
  readonly pitch: number;
  readonly roll: number;
}

/** The part of an object that changes often. */
export interface Pose {
  readonly place: Place;
  /** From 1 mm to 500 m. It decides from how far the object is seen. */
  readonly sizeMm: number;
  readonly rotation: Rotation;
}

/**
 * One version of one object. It is never altered: an update brings a new one. Only a read or a scan
 * has its `Rules`.
 */
export interface WorldObject extends Pose, Rules {
  readonly id: number;
  readonly version: number;
  /** Up to 1,024 bytes that mean something only to the game. */
  readonly data: Uint8Array;
  /** Whether a client has logged in as it. */
  readonly isAvatar: boolean;
  /** Its values by number, from 0 to 63. None is empty. */
  readonly properties: Properties;
  /** Its private values, if it has any, in a read or a scan by a service or in a read by its own player. */
  readonly privateProperties?: Properties;
  /** What it wears, by slot, if it is an avatar that wears anything. */
  readonly outfit?: ReadonlyMap<number, Garment>;
  /** The version at which a service moved this avatar, until its client has acknowledged that. */
  readonly unacknowledgedMove?: number;
  /** Its private layer. Everyone may see an object that has none. */
  readonly layer?: number;
  /** Present if it has a holder, or may be claimed. */
  readonly control?: Control;
  /** An avatar's own threshold and layers, in a read by a service or by that player. */
  readonly settings?: ViewSettings;
  /**
   * The object that it hangs from, if there is one. Its `place` and `rotation` are then relative to
   * that one's, and `Client.worldPoseOf` says where it is in the world.
   */
  readonly parent?: number;
  /** What a subscriber's camera sees, in a read by a service. */
  readonly area?: Area;
}

/** An avatar. If it is logged out, its `version` is 0, and it has only what is saved for its next login. */
export interface Avatar extends WorldObject {
  readonly privateProperties: Properties;
}

/** What is fixed when a world is created. */
export interface World {
  readonly name: string;
  readonly columns: number;
  readonly rows: number;
  readonly regionSideMm: number;
  /** An exact decimal. An object is visible when size / distance is greater. */
  readonly threshold: string;
  /** How long an avatar outlives a client that has vanished. */
  readonly avatarGraceMs: number;
}

/** The fields that an update sets. Fractions are rounded to whole numbers. */
export interface Patch extends Partial<Pose>, Rules {
  readonly data?: Uint8Array;
  /** The properties to set, by number. `null` or an empty value clears one. The rest are kept. */
  readonly properties?: PropertyPatch;
  /** For a service: the same for the values that no other player is sent. */
  readonly privateProperties?: PropertyPatch;
  /** For an avatar: the garments to put on or take off. A login names all that it wears. */
  readonly outfit?: OutfitPatch;
  /** For a service that sets an avatar's rules: the id is an avatar's, and it may be logged out. */
  readonly isForAvatar?: boolean;
  /** The layer to put it on. 0 is the public one. */
  readonly layer?: number;
  /** For an avatar or a camera: a coarser threshold, such as "0.08". `null` means the world's. */
  readonly threshold?: string | null;
  /** The object to hang from, or null for none. Unless told otherwise, it stays where it is. */
  readonly parent?: number | null;
  /** Instead of `place`, for an object with a parent: ahead of that, to its left, and above it. */
  readonly offset?: Place;
}

/** A new object or avatar. Ids are chosen by clients, from 1 to 2^53 - 1. */
export interface NewObject extends Patch {
  readonly id: number;
  readonly place: Place;
  readonly sizeMm: number;
  /** For a service's object: whether the first player that sees it may claim it. */
  readonly isClaimable?: boolean;
  /** For a service's avatar: the private layers that it sees. A player's come from its token. */
  readonly layers?: readonly number[];
}

/** A viewer that nobody sees. It has an id and a place like an avatar, and moves like one. */
export type Camera = Pick<NewObject, "id" | "place" | "threshold" | "layers">;

/** Makes a change as the holder of control. */
export interface InTerm {
  /** What `claim` resolved to, or the object's `control.term`. */
  readonly term?: number;
}

/** A new object that hangs from another. */
export interface NewChild extends Omit<NewObject, "place"> {
  readonly parent: number;
  readonly offset: Place;
}

/** Makes a change depend on the object being at exactly this version. */
export interface Condition {
  readonly expectedVersion?: number;
}

/** Makes a service's update or deletion depend on the object's values. */
export interface OnValues {
  readonly expected?: Expected;
}

/** Who gets an event, among those who see its object. */
export interface Reach {
  /** Only those no farther than this. */
  readonly radiusMm?: number;
}

/** One request to alter one object. */
export interface Change extends Patch, Condition, OnValues, Reach {
  readonly verb: "update" | "create" | "login" | "delete" | "deleteWithChildren" | "emit";
  readonly id: number;
  readonly layers?: readonly number[];
  readonly access?: Access;
  readonly acknowledgesMoves?: boolean;
  readonly acknowledgedMove?: number;
  readonly control?: ControlChange;
  readonly area?: Area;
}

/** All that one region stores. */
export interface Scan {
  owned: WorldObject[];
  /** Objects that it has handed off, and that their new owner has yet to confirm. */
  departed: WorldObject[];
  /** Ids whose home it is, and that were last heard of in another region. */
  away: number[];
  /** Which of the owned and departed objects are avatars. */
  avatars: number[];
  /** The layers that are revoked for avatars that are here, or are logged out. */
  revoked: { avatar: number; layers: number[] }[];
  /** The parcels whose lowest corner is in it. */
  parcels: Parcel[];
  /** The bans in force, if it is region 0. */
  bans: Ban[];
}

export const MAX_DATA_BYTES = 1024;
export const MAX_PROPERTIES = 64;
export const MAX_PROPERTY_BYTES = 4096;
export const NO_PROPERTIES: WorldObject["properties"] = new Map();
export const MAX_HEIGHT_MM = 4_096_000;

/** Whether an object may be at `place`. */
export function isOnLand({ columns, rows, regionSideMm }: World, { x, y, z }: Place): boolean {
  return x < columns * regionSideMm && y < rows * regionSideMm && z <= MAX_HEIGHT_MM;
}
