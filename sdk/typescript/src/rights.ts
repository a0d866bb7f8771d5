// Layers, control and a viewer's settings: their types, and how they are read.

import { MalformedError } from "./errors.js";
import type { Reader } from "./reader.js";

/** Who may change an object that is not their own. */
export interface Control {
  /** The holder's avatar. A viewer is told `SOMEONE_ELSE` in place of any but its own. */
  readonly holder?: number;
  /** Whether a player that sees it may claim it, whenever it has no holder. */
  readonly isClaimable: boolean;
  /** The version at which control came to be so. The holder names it in each change. */
  readonly term: number;
}

/** What a viewer sees by, besides its place. */
export interface ViewSettings {
  /** Its own threshold, if it has asked for a coarser one than the world's. */
  readonly threshold?: string;
  /** The private layers that it may see, in rising order. */
  readonly layers: readonly number[];
}

/** A service's change to the layers that one viewer may see. */
export interface Access {
  readonly verb: "grant" | "revoke" | "withdraw" | "pin";
  readonly layer: number;
}

/** What a change has to do with control. */
export interface ControlChange {
  readonly verb: "set" | "claim" | "use" | "release";
  /** For `set` the new holder, if any, and otherwise the player's own avatar. */
  readonly avatar?: number;
  readonly isClaimable?: boolean;
  readonly term?: number;
}

/** The layer of cameras, which nobody may see. */
export const CAMERA_LAYER = 2 ** 32 - 1;
/** Stands for a holder other than the viewer itself. */
export const SOMEONE_ELSE = 0;
export const NO_SETTINGS: ViewSettings = { layers: [] };

const [IS_CLAIMABLE, HAS_HOLDER] = [1, 2];
export const MAX_LAYERS = 64;

/** Whether a server can read `text` as a threshold. */
export function isThreshold(text: string): boolean {
  // A double can't tell a million from the next twelve decimals.
  const isInRange = Number.parseInt(text) < 1_000_000 || /^1000000(\.0+)?$/.test(text);
  return /^\d{1,7}(\.\d{1,12})?$/.test(text) && Number(text) > 0 && isInRange;
}

/** Control, as a frame carries it. */
export function readControl(frame: Reader): Control {
  const [flags, term] = [frame.varint(), frame.varint()];
  const holder = flags & HAS_HOLDER ? { holder: frame.varint() } : {};
  return { ...holder, isClaimable: !!(flags & IS_CLAIMABLE), term };
}

/** Control, as a read or a scan carries it. */
export function readControlMessage(message: Reader): Control {
  let control: Control = { isClaimable: false, term: 0 };
  message.fields({
    1: (field) => (control = { ...control, holder: field.varint() }),
    2: (field) => (control = { ...control, isClaimable: field.varint() !== 0 }),
    3: (field) => (control = { ...control, term: field.varint() }),
  });
  return control;
}

/** The content of a frame's extension that names the viewer's settings. */
export function readSettings(content: Reader): ViewSettings {
  const [threshold, layers] = [content.string(), [] as number[]];
  while (!content.isDone) layers.push(content.varint());
  if (threshold && !isThreshold(threshold)) throw new MalformedError("a threshold is no decimal");
  // A pin may add one.
  if (layers.length > MAX_LAYERS + 1) throw new MalformedError("a frame names too many layers");
  return threshold ? { threshold, layers } : { layers };
}

export function areSame(one: ViewSettings, other: ViewSettings): boolean {
  return one.threshold === other.threshold && String(one.layers) === String(other.layers);
}
