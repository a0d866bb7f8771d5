// JavaScript's numbers can be fractions, negative or NaN. The wire's can't, and a server would
// read what was left of them as some other, legal, number.

import { type Refusal, RefusedError } from "./errors.js";
import { CAMERA_LAYER, isThreshold } from "./rights.js";
import { type Change, MAX_DATA_BYTES, MAX_PROPERTIES, MAX_PROPERTY_BYTES } from "./world.js";

/** `change` in whole numbers. Throws the server's own refusal for what the wire can't carry. */
export function normalised(change: Change): Change {
  const { id, place, sizeMm, rotation, data, expectedVersion, properties = {}, radiusMm } = change;
  const { parent, offset } = change;
  const refuse = (refusal: Refusal): never => {
    throw new RefusedError(refusal, `object ${id}`);
  };
  const length = (mm: number, refusal: Refusal) =>
    Math.round(mm) >= 0 && Math.round(mm) < 2 ** 32 ? Math.round(mm) : refuse(refusal);
  const coordinate = (mm: number) => length(mm, "OFF_LAND");
  const signed = (mm: number) =>
    Math.abs(mm) < 2 ** 30 ? Math.round(mm) : refuse("GROUP_TOO_LARGE");
  const angle = (turns: number) => Math.round(turns) & 0xffff;

  if (!isWhole(id)) refuse("BAD_ID");
  if (parent !== undefined && parent !== null && !(isWhole(parent) && parent > 0)) refuse("BAD_ID");
  // A server would close the connection for a creation that is neither here nor there.
  const isNew = change.verb === "create" || change.verb === "login";
  if (isNew && (parent ? place || !offset : offset)) refuse("WRONG_PARENT");
  if (data && data.length > MAX_DATA_BYTES) refuse("DATA_TOO_LONG");
  if (expectedVersion !== undefined && !isWhole(expectedVersion)) refuse("WRONG_VERSION");
  const isProperty = (key: string) => /^\d+$/.test(key) && Number(key) < MAX_PROPERTIES;
  if (!Object.keys(properties).every(isProperty)) refuse("BAD_PROPERTY");
  const bytes = Object.values(properties).reduce((sum, value) => sum + (value?.length ?? 0), 0);
  if (bytes > MAX_PROPERTY_BYTES) refuse("PROPERTIES_TOO_LONG");
  const { layer = 0, layers = [], access, threshold, control } = change;
  const isLayer = (it: number) => isWhole(it) && it <= CAMERA_LAYER;
  if (![layer, access?.layer ?? 0, ...layers].every(isLayer)) refuse("BAD_LAYER");
  if (threshold != null && !isThreshold(threshold)) refuse("BAD_THRESHOLD");
  if (!Object.values(change.area ?? {}).every((mm) => isWhole(mm) && mm < 2 ** 32))
    refuse("BAD_AREA");
  if (!isWhole(control?.avatar ?? 0)) refuse("BAD_ID");
  if (!isWhole(control?.term ?? 0)) refuse("NOT_IN_CONTROL");
  return {
    ...change,
    radiusMm: radiusMm === undefined ? undefined : length(radiusMm, "BAD_SIZE"),
    place: place && { x: coordinate(place.x), y: coordinate(place.y), z: coordinate(place.z) },
    offset: offset && { x: signed(offset.x), y: signed(offset.y), z: signed(offset.z) },
    sizeMm: sizeMm === undefined ? undefined : length(sizeMm, "BAD_SIZE"),
    rotation: rotation && {
      yaw: angle(rotation.yaw),
      pitch: angle(rotation.pitch),
      roll: angle(rotation.roll),
    },
  };
}

/** Whether `value` can be sent as it is. */
export function isWhole(value: number): boolean {
  return Number.isSafeInteger(value) && value >= 0;
}
