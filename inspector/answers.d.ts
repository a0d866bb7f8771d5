// What a server tells the page. crates/inspector writes these.

import type { Place } from "./meridian.js";

export type Point = { x: number; y: number };
export type Area = { min: [number, number]; max: [number, number] };

export interface World {
  name: string;
  land: { columns: number; rows: number; region_side_mm: number };
  threshold: string;
}

export interface Listing {
  profile: { name: string; admin_url: string; client_url: string };
  phase: "joining" | "serving" | "restarting" | "lost" | "draining";
}

export interface Pulse {
  id: number;
  world: World;
  clients_need_tokens: boolean;
  servers: Record<string, Listing>;
  peers: number[];
  owners: [region: number, server: number][];
  health: {
    revision: number;
    is_ready: boolean;
    viewers: number;
    seats: number;
    seats_taken: number;
    crowds?: { region: number; viewers: number; is_ready: boolean }[];
    owned: { region: number; load: number | null }[];
  };
  helping: number[];
  is_overloaded: boolean;
  handoffs: [from: number, to: number, count: number][];
  /** The slowest few of the last minute. */
  slow_steps: { at_ms: number; length_ms: number; text: string }[];
}

export interface Description {
  server: number;
  is_viewer: boolean;
  object: Mirrored | null;
  viewer: Prospect | null;
}

export interface Mirrored {
  version: number;
  place: Place;
  size_mm: number;
  data_bytes: number;
  layer: number;
  control: { holder: number | null; is_claimable: boolean; term: number };
  settings: { threshold: string | null; layers: number[] };
  /** What it subscribes to. */
  area: Area | null;
  is_avatar: boolean;
  /** Each number, and its value with escapes for what isn't printable. */
  properties: [number, string][];
  /** Its events of the last second, oldest first, with the same escapes. */
  events: string[];
  region: number;
  parent: number | null;
  offset: Place | null;
  root: number;
  children: number[];
  sight_mm: number;
  edges: { line: Area; level: number }[];
}

export interface Prospect {
  place: Place;
  /** The one in force, which may be its own. */
  threshold: string;
  layers: number[];
  /** Whether it may see the object's layer. */
  is_allowed: boolean;
  /** From how far it sees the object, by its own threshold. */
  sight_mm: number | null;
  cell: Area;
  set_size: number;
  is_throttled: boolean;
  is_candidate: boolean;
  is_visible: boolean | null;
  is_held: boolean;
}
