// An avatar to walk with the keyboard. It is an ordinary client of the SDK, and sees as one does.

import { ROW, SIZE, X, Y } from "./dots.js";
import { Client } from "./meridian.js";
import { distance } from "./text.js";

/** @import { Point } from "./answers.js" */
/** @import { WorldObject } from "./meridian.js" */
/** @typedef {{ object: WorldObject, hasEntered: boolean, awayMm: number, at: number }} Move */

const [WALK_MM_PER_MS, RUN_MM_PER_MS] = [12, 80];
const SEND_MS = 100;
const MAX_MOVES = 150;
/** Where the cluster asks for no token, the avatar gets one of the million ids from here. */
const FIRST_ID = 9_000_000_000;
const KEYS = {
  north: ["KeyW", "ArrowUp"],
  south: ["KeyS", "ArrowDown"],
  east: ["KeyD", "ArrowRight"],
  west: ["KeyA", "ArrowLeft"],
  run: ["ShiftLeft", "ShiftRight"],
};

/** @type {Set<string>} */
const pressed = new Set();
addEventListener(
  "keydown",
  ({ code, target }) => target instanceof HTMLInputElement || pressed.add(code),
);
addEventListener("keyup", ({ code }) => pressed.delete(code));
addEventListener("blur", () => pressed.clear());

export class Walker {
  /** The latest enters and leaves, oldest first. @type {Move[]} */
  moves = [];
  /** Whether the set has changed since `rows` last packed it. */
  hasNews = false;
  #sent;
  #isSending = false;
  #onError;

  /**
   * @param {string[]} servers @param {string} token @param {Point} at
   * @param {(error: Error) => void} onError
   */
  constructor(servers, token, { x, y }, onError) {
    this.id = token ? avatarOf(token) : FIRST_ID + Math.floor(Math.random() * 1e6);
    this.#sent = this.place = { x, y, z: 0 };
    this.#onError = onError;
    this.client = new Client({
      servers,
      token,
      avatar: { id: this.id, place: this.place, sizeMm: 1800 },
    });
    this.client.on("enter", (object) => this.#note(object, true));
    this.client.on("leave", (object) => this.#note(object, false));
    this.client.on("frame", () => {
      this.hasNews = true;
      this.moves = this.moves.slice(-MAX_MOVES);
    });
    this.client.on("error", onError);
    this.client.connect().catch(onError);
  }

  /** Follows the keys, and says whether it moved.
   * @param {number} elapsedMs @param {import("./camera.js").Camera} camera */
  step(elapsedMs, camera) {
    const held = (/** @type {string[]} */ keys) => Number(keys.some((key) => pressed.has(key)));
    const [east, north] = [held(KEYS.east) - held(KEYS.west), held(KEYS.north) - held(KEYS.south)];
    if (east || north) {
      const speed = held(KEYS.run) ? RUN_MM_PER_MS : WALK_MM_PER_MS;
      const strideMm = (speed * Math.min(elapsedMs, 250)) / Math.hypot(east, north);
      const { x, y } = this.place;
      this.place = { ...camera.onLand({ x: x + east * strideMm, y: y + north * strideMm }), z: 0 };
    }
    if (this.place !== this.#sent && !this.#isSending) this.#send();
    return Boolean(east || north);
  }

  /** The set, packed as a server packs its dots. */
  rows() {
    const { objects } = this.client;
    const ids = new Float64Array([...objects.keys()]).sort();
    const floats = new Float64Array(1 + (ids.length * ROW) / 2);
    const words = new Int32Array(floats.buffer, 8);
    for (let dot = 0; dot < ids.length; dot++) {
      const id = ids[dot] ?? 0;
      const { place, sizeMm } = /** @type {WorldObject} */ (this.client.worldPoseOf(id));
      floats[1 + (dot * ROW) / 2] = id;
      words[dot * ROW + X] = place.x;
      words[dot * ROW + Y] = place.y;
      words[dot * ROW + SIZE] = sizeMm;
    }
    this.hasNews = false;
    return floats;
  }

  /** One move at a time, so that none pile up while a region changes owner. */
  async #send() {
    [this.#sent, this.#isSending] = [this.place, true];
    const interval = new Promise((resolve) => setTimeout(resolve, SEND_MS));
    await this.client.update(this.id, { place: this.place }).catch(this.#onError);
    await interval;
    this.#isSending = false;
  }

  /** @param {WorldObject} object @param {boolean} hasEntered */
  #note(object, hasEntered) {
    // In mid-frame its parent may be missing, so only a group's root is noted.
    if (object.parent) return;
    const awayMm = distance(object.place, this.place);
    if (object.id !== this.id)
      this.moves.push({ object, hasEntered, awayMm, at: performance.now() });
  }
}

/** @param {string} token @returns {number} */
function avatarOf(token) {
  try {
    const claims = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    return JSON.parse(atob(claims)).avatar ?? FIRST_ID;
  } catch {
    // The server will say what is wrong with it.
    return FIRST_ID;
  }
}
