// Numbered values, public and private, and conditions on them.

import type { Reader } from "./reader.js";

/** Values by number, from 0 to 63. None is empty. */
export type Properties = ReadonlyMap<number, Uint8Array>;

/** Values by number, of which `null` or an empty one stands for none. */
export type PropertyPatch =
  { readonly [number: number]: Uint8Array | null } | ReadonlyMap<number, Uint8Array | null>;

/** The same, in which `undefined` stands for none too, as it does in what was read. */
export type ExpectedValues = PropertyPatch | { readonly [number: number]: Uint8Array | undefined };

/** What an object must have as a service's change commits, however it has moved meanwhile. */
export interface Expected {
  readonly properties?: ExpectedValues;
  readonly privateProperties?: ExpectedValues;
  /** An account, or `null` or `undefined` for none. Leave it out if any will do. */
  readonly owner?: string | null | undefined;
}

/** All of one avatar's private properties, and how new they are. */
export interface PrivateProperties {
  readonly properties: Properties;
  readonly version: number;
  readonly revision: number;
}

/** Those of a viewer's own avatar. A server that takes the view over may begin with older ones. */
export class OwnPrivate {
  #newest: PrivateProperties = { properties: new Map(), version: 0, revision: 0 };

  get properties(): Properties {
    return this.#newest.properties;
  }

  /** Returns whether they are other than they were. */
  take(told: PrivateProperties): boolean {
    const held = this.#newest;
    if ((told.version - held.version || told.revision - held.revision) < 0) return false;
    const isNews = !areEqual(told.properties, held.properties);
    this.#newest = isNews ? told : { ...told, properties: held.properties };
    return isNews;
  }
}

export function readProperty(message: Reader): [number, Uint8Array] {
  const property: [number, Uint8Array] = [0, new Uint8Array()];
  message.fields({
    1: (field) => (property[0] = field.varint()),
    2: (field) => (property[1] = field.bytes()),
  });
  return property;
}

export function readPrivateProperties(message: Reader): PrivateProperties {
  const told = { properties: new Map<number, Uint8Array>(), version: 0, revision: 0 };
  message.fields({
    2: (field) => told.properties.set(...readProperty(field)),
    3: (field) => (told.version = field.varint()),
    4: (field) => (told.revision = field.varint()),
  });
  return told;
}

function areEqual(one: Properties, other: Properties): boolean {
  const isInOther = ([number, value]: [number, Uint8Array]): boolean => {
    const its = other.get(number);
    return its?.length === value.length && value.every((byte, at) => byte === its[at]);
  };
  return one.size === other.size && [...one].every(isInOther);
}
