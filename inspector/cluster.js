// The cluster, put together from what each server says of itself.

import { Refusal, repeat } from "./api.js";
import { plural } from "./text.js";

/** @import { Pulse, Listing } from "./answers.js" */
/** @typedef {"good" | "warn" | "bad" | "plain"} Tone */

const PULSE_MS = 500;
const MAX_EVENTS = 14;
const COLOURS = [
  "#4fb8ff",
  "#ff9f5a",
  "#b48cff",
  "#3ddbb4",
  "#ff7eb6",
  "#c3e05b",
  "#7d8cff",
  "#e0b98a",
];

export class Server {
  /** Its last answer, if the last question got one. @type {Pulse | undefined} */
  pulse;
  /** Empty until it has first been asked. */
  state = "";
  wasAsked = false;

  /** @param {number} id @param {Listing} listing @param {string} origin */
  constructor(id, listing, origin) {
    this.id = id;
    this.listing = listing;
    this.origin = origin;
    this.name = listing.profile.name;
    this.colour = COLOURS[id % COLOURS.length] ?? "";
  }

  get load() {
    return (this.pulse?.health.owned ?? []).reduce((sum, { load }) => sum + (load ?? 0), 0);
  }

  /** @returns {Tone} */
  get tone() {
    return this.state === "serving" ? "good" : this.state === "down" ? "bad" : "warn";
  }
}

/** @typedef {{ owner?: Server, load: number, helpers: Server[], changedAt: number }} Region */
/** @typedef {{ from: number, to: number, count: number, at: number, perS: number }} Flow */

export class Cluster {
  /** @type {Map<number, Server>} */
  servers = new Map();
  /** Handoffs, by the border that they cross. @type {Map<string, Flow>} */
  flows = new Map();
  /** Newest first. @type {{ at: Date, tone: Tone, text: string }[]} */
  events = [];
  #api;
  #listener;

  /**
   * @param {import("./api.js").Api} api
   * @param {Pulse} first From the server that the page came from.
   * @param {{ joined(server: Server): void, refused(): void }} listener
   */
  constructor(api, first, listener) {
    this.#api = api;
    this.#listener = listener;
    this.world = first.world;
    this.clientsNeedTokens = first.clients_need_tokens;
    const length = first.world.land.columns * first.world.land.rows;
    /** @type {Region[]} */
    this.regions = Array.from({ length }, () => ({ load: 0, helpers: [], changedAt: -Infinity }));
    this.#enrol(first, first.id);
    const owners = new Map(first.owners);
    this.regions.forEach((region, id) => (region.owner = this.servers.get(owners.get(id) ?? -1)));
    this.tell("plain", `Watching ${plural(this.servers.size, "server")}`);
  }

  /** The servers that answer. */
  get answering() {
    return [...this.servers.values()].filter((server) => server.pulse);
  }

  /** @param {Tone} tone @param {string} text */
  tell(tone, text) {
    this.events = [{ at: new Date(), tone, text }, ...this.events].slice(0, MAX_EVENTS);
  }

  /** Works out again what the latest answers mean together. */
  review() {
    const pulses = this.answering.flatMap(({ pulse }) => pulse ?? []);
    // A server that is cut off or has just started knows least.
    const [best] = pulses.sort((a, b) => b.owners.length - a.owners.length);
    const [newest] = pulses.sort((a, b) => b.health.revision - a.health.revision);
    if (newest) this.#enrol(newest);
    for (const server of this.servers.values()) this.#reviewState(server, pulses);
    this.#reviewOwners(new Map(best?.owners));
    for (const [id, region] of this.regions.entries()) this.#reviewHelpers(id, region);
    for (const { region: id, load } of pulses.flatMap(({ health }) => health.owned)) {
      const region = this.regions[id];
      if (region && load !== null) region.load += (load - region.load) / 3;
    }
  }

  /** @param {Pulse} pulse @param {number} [home] Reached as the page was, perhaps by a tunnel. */
  #enrol({ servers }, home) {
    for (const id of this.servers.keys()) if (!(id in servers)) this.servers.delete(id);
    for (const [key, listing] of Object.entries(servers)) {
      const id = Number(key);
      const known = this.servers.get(id);
      if (known) {
        if (known.origin === known.listing.profile.admin_url)
          known.origin = listing.profile.admin_url;
        known.listing = listing;
        continue;
      }
      const server = new Server(
        id,
        listing,
        id === home ? location.origin : listing.profile.admin_url,
      );
      this.servers.set(id, server);
      repeat(PULSE_MS, () => this.#takePulse(server));
      this.#listener.joined(server);
    }
  }

  /** @param {Server} server */
  async #takePulse(server) {
    try {
      /** @type {Pulse} */
      const pulse = await (await this.#api.ask(server.origin, "pulse")).json();
      // Servers on other machines may all give the same loopback address.
      server.pulse = pulse.id === server.id ? pulse : undefined;
      server.pulse?.handoffs.forEach((border) => this.#countHandoffs(...border));
    } catch (error) {
      server.pulse = undefined;
      if (error instanceof Refusal && !this.answering.length) this.#listener.refused();
    }
    server.wasAsked = true;
    return this.servers.get(server.id) === server;
  }

  /** @param {number} from @param {number} to @param {number} count */
  #countHandoffs(from, to, count) {
    const [key, at] = [`${from}>${to}`, performance.now()];
    const last = this.flows.get(key) ?? { count, at: at - PULSE_MS, perS: 0 };
    const spanS = Math.max(at - last.at, 1) / 1000;
    const perS = Math.max(count - last.count, 0) / spanS;
    const weight = 1 - Math.exp(-spanS / 1.5);
    this.flows.set(key, { from, to, count, at, perS: last.perS + (perS - last.perS) * weight });
  }

  /** @param {Server} server @param {Pulse[]} pulses */
  #reviewState(server, pulses) {
    if (!server.wasAsked) return;
    const before = server.state;
    server.state = stateOf(server, pulses);
    const [was, is] = [before, server.state].map((it) => (it === "settling" ? "serving" : it));
    if (is !== (was || "serving")) {
      this.tell(server.tone, `${server.name} is ${server.state}`);
    }
  }

  /** @param {Map<number, number>} owners */
  #reviewOwners(owners) {
    if (![...this.servers.values()].some((server) => server.state)) return;
    /** @type {Map<Server | undefined, string[]>} */
    const gains = new Map();
    for (const [id, region] of this.regions.entries()) {
      const named = this.servers.get(owners.get(id) ?? -1);
      const owner = named?.state === "down" ? undefined : named;
      if (owner === region.owner) continue;
      Object.assign(region, { owner, changedAt: performance.now() });
      gains.set(owner, [...(gains.get(owner) ?? []), `R${id}`]);
    }
    for (const [owner, names] of gains) {
      const regions = names.length > 3 ? plural(names.length, "region") : names.join(", ");
      if (owner) this.tell("plain", `${owner.name} took ${regions}`);
      else this.tell("bad", `No owner for ${regions}`);
    }
  }

  /** @param {number} id @param {Region} region */
  #reviewHelpers(id, region) {
    const helpers = this.answering.filter(({ pulse }) => pulse?.helping.includes(id));
    for (const { name } of helpers.filter((it) => !region.helpers.includes(it))) {
      this.tell("plain", `${name} helps with R${id}`);
    }
    for (const { name } of region.helpers.filter((it) => !helpers.includes(it))) {
      this.tell("plain", `${name} is done with R${id}`);
    }
    region.helpers = helpers;
  }
}

/** @param {Server} server @param {Pulse[]} pulses */
function stateOf({ id, pulse, listing, state }, pulses) {
  if (!pulse) return pulses.some(({ peers }) => peers.includes(id)) ? "out of reach" : "down";
  if (listing.phase === "draining" || listing.phase === "restarting") return listing.phase;
  if (pulse.is_overloaded) return "overloaded";
  if (pulse.health.is_ready) return "serving";
  // Every server is briefly not ready after any change to the map, and serves all the while.
  return ["serving", "settling", "overloaded"].includes(state) ? "settling" : "catching up";
}
