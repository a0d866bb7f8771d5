// Checks of what a caller passes in. Plain JavaScript can pass anything, and what is misspelt or of
// the wrong type would otherwise be left out, or be sent as zeros, in a change that then succeeds.

import { ArgumentError } from "./errors.js";

/** Throws an error that names the argument. */
export function reject(name: string, problem: string): never {
  throw new ArgumentError(`${name} ${problem}`);
}

/** An object that has no fields but those that are `known`. */
export function record<T>(name: string, value: T, known: readonly string[]): T & object {
  if (kindOf(value) !== "Object") mistyped(name, "an object", value);
  for (const [key, field] of Object.entries(value as object)) {
    if (field !== undefined && !known.includes(key)) {
      reject(name, `has no field ${key}; its fields are ${known.join(", ")}`);
    }
  }
  return value as T & object;
}

/** It may be a fraction or out of range, and even NaN. */
export function number(name: string, value: unknown): number {
  return typeof value === "number" ? value : mistyped(name, "a number", value);
}

export function boolean(name: string, value: unknown): boolean {
  return typeof value === "boolean" ? value : mistyped(name, "true or false", value);
}

export function string(name: string, value: unknown): string {
  return typeof value === "string" ? value : mistyped(name, "a string", value);
}

export function callable<T>(name: string, value: T): T {
  return typeof value === "function" ? value : mistyped(name, "a function", value);
}

export function list<T>(name: string, value: readonly T[]): T[] {
  return Array.isArray(value) ? Array.from(value) : mistyped(name, "an array", value);
}

export function bytes(name: string, value: unknown): Uint8Array {
  const isBytes = kindOf(value) === "Uint8Array" || kindOf(value) === "Uint8ClampedArray";
  return isBytes ? (value as Uint8Array) : mistyped(name, "a Uint8Array", value);
}

/** The entries of a `Map`, or of an object or an array that stands for one. */
export function entries(name: string, value: unknown): [unknown, unknown][] {
  if (kindOf(value) === "Map") return [...(value as Map<unknown, unknown>)];
  const isTable = kindOf(value) === "Object" || kindOf(value) === "Array";
  return isTable ? Object.entries(value as object) : mistyped(name, "an object or a Map", value);
}

/** What `check` makes of a value that may be left out. Only `undefined` leaves one out. */
export function optional<T, U>(value: T | undefined, check: (value: T) => U): U | undefined {
  return value === undefined ? undefined : check(value);
}

/** Unlike `instanceof`, this holds for values from another frame or context. */
function kindOf(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

function mistyped(name: string, wanted: string, value: unknown): never {
  return reject(
    name,
    `must be ${wanted}, but is ${value == null ? value : `of type ${kindOf(value)}`}`,
  );
}
