// An avatar's own connection, which follows it from room to room.

import { Client } from "@colyseus/sdk";
import { describe, nowUs } from "./history.js";
import { MARGIN_MM, gapMm } from "./squares.js";

/** A viewer changes room once it is this far out, so that one on a border doesn't dither. */
const SLACK_MM = 4000;

/** Joins a square's room. Unless it is given `onState`, it reads every patch and decodes none. */
export async function join(square, options, onState) {
  const room = await new Client(square.url).joinById(square.roomId, options);
  if (onState) room.onStateChange((state) => onState(room, state));
  else room.serializer.patch = room.serializer.setState = () => {};
  return room;
}

export class Viewer {
  /** The square and the room that it reads from, if any. */
  square;
  room;
  #isJoining = false;
  #versions = new Map();

  /** Only a witness has a `log`. */
  constructor(avatar, squares, log) {
    Object.assign(this, { avatar, squares, log });
  }

  /** Resolves once it reads from a room that is right for this place. */
  async follow(place) {
    if (this.square && gapMm(this.square, place) > MARGIN_MM) this.leave();
    if (this.#isJoining || (this.square && gapMm(this.square, place) <= SLACK_MM)) return;
    this.#isJoining = true;
    const square = this.squares.find((square) => gapMm(square, place) === 0);
    await new Promise((arrived, failed) => {
      const enter = (room) => {
        this.leave();
        [this.square, this.room, this.#isJoining] = [square, room, false];
        arrived();
      };
      if (!this.log) return void join(square, { avatar: this.avatar }).then(enter, failed);
      let hasEntered = false;
      const onState = (room, { things }) => {
        const avatar = things?.get(String(this.avatar));
        if (avatar && !hasEntered) enter(room);
        hasEntered ||= room === this.room;
        if (avatar && room === this.room) this.#record(things, avatar);
      };
      join(square, { avatar: this.avatar }, onState).catch(failed);
    });
  }

  leave() {
    void this.room?.leave();
    this.square = this.room = undefined;
  }

  /** A change of room counts as one frame with the difference, though the whole set is sent again. */
  #record(things, avatar) {
    const [atUs, versions] = [nowUs(), this.#versions];
    things.forEach((thing, id) => {
      const held = versions.get(id);
      if (held === thing.version) return;
      this.log.write(`${held ? "=" : "+"} ${describe(id, thing, thing.data)}`);
      versions.set(id, thing.version);
    });
    for (const id of versions.size > things.size ? versions.keys() : []) {
      if (!things.has(id) && versions.delete(id)) this.log.write(`- ${id}`);
    }
    this.log.write(`frame ${atUs} ${avatar.version}`);
  }
}
