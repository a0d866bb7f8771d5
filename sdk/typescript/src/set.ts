// Applies frames to the objects that a client holds. docs/reference/frames.md is the layout.

import { BitReader, width } from "./bits.js";
import { MalformedError } from "./errors.js";
import { applied, type Data, readData, readDataAfter, readValues } from "./extras.js";
import { HANDLE_ORDER, type Held, Lists, SIZE_ORDER, VERSION_BITS } from "./lists.js";
import { nearest, type Reader, signed } from "./reader.js";
import { areSame, NO_SETTINGS, readSettings, type ViewSettings } from "./rights.js";
import { MAX_DATA_BYTES, type Place, type Rotation, type WorldObject } from "./world.js";

// An update's first byte: its form, and the fields that it carries.
const FORM = 0x03;
const [STEP, STRIDE, WIDE] = [1, 2, 3];
const [Z, YAW, TILT, SIZE, DATA] = [0x04, 0x08, 0x10, 0x20, 0x40];
// In place of that byte, this says that changed properties come before it.
const PROPERTIES_PREFIX = 0x83;
// The kinds of extension.
const [SETTINGS, EVENTS, TURNS] = [3, 7, 8];
// In place of the avatar's version, this begins a packed frame.
const PACKED = 0;
const ORIGIN_UNIT_MM = 4096;
// How much of an object a rebind carries.
const [NOTHING, STATE_AND_DATA] = [0, 2];
// In place of a position and a carry, this says that an object with a handle is given whole.
const RESTATEMENT = 3;

/** What frames do to a set, exactly as it was on the wire. */
export interface SetEvents {
  /** An object came into view. */
  enter(object: WorldObject): void;
  /** An object in view has a newer version. */
  update(object: WorldObject, previous: WorldObject): void;
  /** An object left the view, or was deleted. This is the last that was seen of it. */
  leave(object: WorldObject): void;
  /** An object emitted these bytes. It is in the set, unless it left in this very frame. */
  event(id: number, payload: Uint8Array): void;
  /** So many events were left out, the farthest first, to keep to the budget. */
  dropped(count: number): void;
  /** The frame just applied was made with another threshold, or other layers, than the last. */
  settings(settings: ViewSettings): void;
}

interface Member extends Held {
  /** Its version at its enter or rebind, which is what every client claims in a Watch. */
  namedVersion: number;
}

/** The objects that a viewer has been sent. It outlives connections. */
export class ObjectSet {
  readonly objects = new Map<number, WorldObject>();
  /** The threshold and the layers that the last frame was made with. */
  settings = NO_SETTINGS;
  /** The server's time at this view's last packed frame. */
  timeMs: number | undefined;
  /** A view's first frame names its settings unless they are the default. */
  #namedSettings = NO_SETTINGS;
  #byHandle = new Map<number, Member>();
  /** What earlier views left, by position, until it is dropped or rebound. */
  #byPosition = new Map<number, Member>();
  #events: SetEvents;
  #lists = new Lists<Member>({
    count: () => this.#byHandle.size,
    find: (handle) => find(this.#byHandle, handle),
    update: (member, version, place, sizeMm, rotation) => {
      const { object } = member;
      this.#replace(member, assemble(object.id, version, place, sizeMm, rotation, object));
    },
  });

  constructor(events: SetEvents) {
    this.#events = events;
  }

  /** Applies one frame, and returns the version of the avatar that it was seen from. */
  apply(frame: Reader): number {
    const section = (record: () => void) => {
      for (let count = frame.varint(); count > 0; count--) record();
    };
    let avatarVersion = frame.varint();
    const isPacked = avatarVersion === PACKED;
    if (isPacked) {
      avatarVersion = frame.varint();
      this.timeMs = (this.timeMs ?? 0) + frame.varint();
      // Its count of updates is for clients that don't read them.
      frame.u16();
    }
    section(() => this.#drop(frame.varint(), isPacked ? frame.varint() : 1));
    section(() => this.#leave(take(this.#byHandle, frame.varint())));
    section(() => this.#rebind(frame));
    if (isPacked) this.#packedEnters(frame);
    else section(() => this.#enter(frame.varint(), readState(frame, frame.varint())));
    section(() => this.#update(frame));
    while (!frame.isDone) this.#extension(frame.varint(), frame.nested());
    if (!areSame(this.#namedSettings, this.settings)) {
      this.settings = this.#namedSettings;
      this.#events.settings(this.settings);
    }
    return avatarVersion;
  }

  /** Ends the old view's handles, and gives each object its position. Lists them as a Watch does. */
  renumber(): { id: number; version: number; parent?: number }[] {
    const members = [...this.#byPosition.values(), ...this.#byHandle.values()];
    members.sort((a, b) => a.object.id - b.object.id);
    this.#byPosition = new Map(members.entries());
    this.#byHandle.clear();
    this.#lists.clear();
    this.timeMs = undefined;
    this.#namedSettings = NO_SETTINGS;
    return members.map(({ object: { id, parent }, namedVersion: version }) => ({
      id,
      version,
      parent,
    }));
  }

  #drop(first: number, count: number): void {
    for (let later = 0; later < count; later++) this.#leave(take(this.#byPosition, first + later));
  }

  #leave(member: Member): void {
    const { object } = member;
    member.isHeld = false;
    this.objects.delete(object.id);
    this.#events.leave(object);
  }

  #rebind(frame: Reader): void {
    const head = frame.varint();
    if (head === RESTATEMENT) return this.#restate(frame);
    const carry = head & 3;
    if (carry > STATE_AND_DATA) throw new MalformedError("a rebind is of an unknown kind");
    const member = take(this.#byPosition, head >>> 2);
    this.#bind(frame.varint(), member);
    if (carry === NOTHING) return;
    const { id, version } = member.object;
    const sent = readState(frame, id, carry === STATE_AND_DATA ? undefined : member.object);
    member.namedVersion = sent.version;
    if (sent.version !== version) this.#replace(member, sent);
  }

  #restate(frame: Reader): void {
    const member = find(this.#byHandle, frame.varint());
    const sent = readState(frame, frame.varint());
    if (sent.id !== member.object.id) throw new MalformedError("a frame restates another object");
    member.namedVersion = sent.version;
    this.#replace(member, sent);
  }

  #packedEnters(frame: Reader): void {
    const from = new BitReader(frame.ahead());
    let origin: Place | undefined;
    // Those of the last enter. The items are its mask without the avatar's bit.
    let [length, items] = [0, 0];
    for (let count = frame.varint(); count > 0; count--) {
      from.seekFromEnd(frame.bytesLeft);
      origin ??= readOrigin(from);
      const avatar = from.bits(1);
      if (from.flag()) [length, items] = [from.number(5), from.number(0)];
      const handle = from.number(HANDLE_ORDER);
      const { id, version, place, sizeMm, rotation } = readPackedState(from, origin, items % 2 > 0);
      frame.skip(frame.bytesLeft - from.check());
      const data = readDataAfter(frame, length, 2 * items + avatar);
      this.#enter(handle, assemble(id, version, place, sizeMm, rotation, data));
    }
  }

  #enter(handle: number, object: WorldObject): void {
    if (this.objects.has(object.id)) throw new MalformedError(`object ${object.id} enters twice`);
    this.#bind(handle, { object, isHeld: true, namedVersion: object.version });
    this.objects.set(object.id, object);
    this.#events.enter(object);
  }

  #update(frame: Reader): void {
    let flags = frame.u8();
    const changed = flags === PROPERTIES_PREFIX ? readValues(frame) : undefined;
    if (changed) flags = frame.u8();
    const form = flags & FORM;
    const name = form === WIDE ? frame.varint() : ((frame.u24() << 8) | flags) >>> 6;
    const member = find(this.#byHandle, form === WIDE ? name : name >>> 6);
    let { version, sizeMm, rotation } = member.object;
    let { x, y, z } = member.object.place;
    if (form === WIDE) {
      const coordinate = () => (member.object.parent ? signed(frame.varint()) : frame.varint());
      [version, x, y] = [frame.varint(), coordinate(), coordinate()];
      if (flags & Z) z = coordinate();
    } else {
      version += (name - version) & 63;
      if (form === STEP) {
        const both = frame.u24();
        [x, y] = [nearest(x, both, 12), nearest(y, both >>> 12, 12)];
      } else if (form === STRIDE) {
        [x, y] = [nearest(x, frame.u16(), 16), nearest(y, frame.u16(), 16)];
      }
      if (flags & Z) z = nearest(z, frame.u16(), 16);
    }
    if (flags & (YAW | TILT)) {
      rotation = {
        yaw: flags & YAW ? frame.u16() : rotation.yaw,
        pitch: flags & TILT ? frame.u16() : rotation.pitch,
        roll: flags & TILT ? frame.u16() : rotation.roll,
      };
    }
    if (flags & SIZE) sizeMm = frame.u24();
    const held = form === WIDE && flags & DATA ? readData(frame) : member.object;
    const data = changed ? applied(held, changed) : held;
    const object = assemble(member.object.id, version, { x, y, z }, sizeMm, rotation, data);
    this.#replace(member, object);
  }

  /** Any other kind is from a later release. */
  #extension(kind: number, body: Reader): void {
    if (kind === TURNS) this.#lists.applyTurns(body.rest());
    if (kind === SETTINGS) this.#namedSettings = readSettings(body);
    if (kind !== EVENTS) return;
    const dropped = body.varint();
    while (!body.isDone) {
      const [id, payload] = [body.varint(), body.bytes()];
      if (payload.length > MAX_DATA_BYTES) throw new MalformedError("an event is too long");
      this.#events.event(id, payload);
    }
    if (dropped > 0) this.#events.dropped(dropped);
  }

  #bind(handle: number, member: Member): void {
    if (this.#byHandle.has(handle)) throw new MalformedError(`handle ${handle} is given out twice`);
    this.#byHandle.set(handle, member);
  }

  #replace(member: Member, object: WorldObject): void {
    const previous = member.object;
    member.object = object;
    this.objects.set(object.id, object);
    this.#events.update(object, previous);
  }
}

/** Reads a state, and then its data unless `keptData` is given. */
function readState(frame: Reader, id: number, keptData?: Data): WorldObject {
  const version = frame.varint();
  const [x, y, z, sizeMm] = [frame.varint(), frame.varint(), frame.varint(), frame.varint()];
  const rotation = { yaw: frame.u16(), pitch: frame.u16(), roll: frame.u16() };
  const data = keptData ?? readData(frame);
  const place = data.parent ? { x: signed(x), y: signed(y), z: signed(z) } : { x, y, z };
  return assemble(id, version, place, sizeMm, rotation, data);
}

function readOrigin(from: BitReader): Place {
  const coordinate = (order: number) => from.number(order) * ORIGIN_UNIT_MM;
  return { x: coordinate(8), y: coordinate(8), z: coordinate(0) };
}

function readPackedState(from: BitReader, origin: Place, hasParent: boolean) {
  const id = from.long(20);
  const version = from.long(VERSION_BITS);
  const sizeMm = from.number(SIZE_ORDER);
  const across = Math.min(Math.max(width(sizeMm), 8), 18) + 5;
  const coordinate = (originMm: number, order: number) =>
    hasParent ? from.signed(10) : (originMm + from.signed(order)) | 0;
  const place = {
    x: coordinate(origin.x, across),
    y: coordinate(origin.y, across),
    z: coordinate(origin.z, 12),
  };
  const turns = from.flag() ? 16 : 0;
  const tilts = from.flag() ? 16 : 0;
  const rotation = { yaw: from.bits(turns), pitch: from.bits(tilts), roll: from.bits(tilts) };
  return { id, version, place, sizeMm, rotation };
}

/** It names each field, since spreading one object into another took most of an update's time. */
function assemble(
  id: number,
  version: number,
  place: Place,
  sizeMm: number,
  rotation: Rotation,
  { data, isAvatar, parent, properties, layer, control, outfit, unacknowledgedMove }: Data,
) {
  const object = { id, version, place, sizeMm, rotation, data, isAvatar, parent, properties };
  if (outfit) Object.assign(object, { outfit });
  if (unacknowledgedMove !== undefined) Object.assign(object, { unacknowledgedMove });
  if (layer !== undefined) Object.assign(object, { layer });
  return control ? Object.assign(object, { control }) : object;
}

function find(members: Map<number, Member>, name: number): Member {
  const member = members.get(name);
  if (!member) throw new MalformedError("a frame names an object that is not in the set");
  return member;
}

function take(members: Map<number, Member>, name: number): Member {
  const member = find(members, name);
  members.delete(name);
  return member;
}
