// One Colyseus process, with a room for each of the squares that it is given.

import { once } from "node:events";
import { Room, Server, matchMaker } from "@colyseus/core";
import { Encoder, StateView, schema, t } from "@colyseus/schema";
import { WebSocketTransport } from "@colyseus/ws-transport";
import { Grid } from "./grid.js";
import { sightUnder } from "./script.js";

// All views of one patch share this buffer, and each overflow would encode a view twice.
Encoder.BUFFER_SIZE = 32 << 20;

const Thing = schema(
  {
    version: t.uint32(),
    x: t.uint32(),
    y: t.uint32(),
    z: t.uint32(),
    size: t.uint32(),
    yaw: t.uint16(),
    pitch: t.uint16(),
    data: t.string(),
  },
  "Thing",
);
const State = schema({ things: t.map(Thing).view() }, "State");

class SquareRoom extends Room {
  autoDispose = false;
  patchRate = 100;
  state = new State();
  entries = new Map();
  viewers = new Map();

  onCreate({ square, threshold }) {
    [this.grid, this.sightOf] = [new Grid(square), sightUnder(threshold)];
    this.onMessage("changes", (_, changes) => changes.forEach((change) => this.apply(change)));
  }

  onJoin(client, { avatar }) {
    if (!avatar) return;
    client.view = new StateView();
    this.viewers.set(client, { avatar, view: client.view });
  }

  onLeave(client) {
    client.view?.dispose();
    this.viewers.delete(client);
  }

  onBeforePatch() {
    const viewers = [...this.viewers.values()];
    for (const viewer of viewers) viewer.eye = this.entries.get(viewer.avatar)?.thing;
    this.grid.refresh(viewers);
  }

  /** A size of 0 takes the object out of this room. Data comes with one that is new to it. */
  apply([id, version, x, y, z, size, yaw, pitch, data]) {
    const entry = this.entries.get(id) ?? (data && this.create(id, data));
    if (!entry || version <= entry.thing.version) return;
    if (size === 0) return this.delete(id, entry);
    const { thing, slot } = entry;
    if (size !== thing.size) entry.sight = this.sightOf(size);
    this.grid.place(slot, x, y, z, entry.sight);
    thing.version = version;
    thing.x = x;
    thing.y = y;
    thing.z = z;
    thing.size = size;
    thing.yaw = yaw;
    thing.pitch = pitch;
  }

  create(id, data) {
    const thing = new Thing({ version: 0, data });
    const entry = { thing, slot: this.grid.insert(thing), sight: 0 };
    this.state.things.set(String(id), thing);
    this.entries.set(id, entry);
    return entry;
  }

  delete(id, { slot }) {
    this.grid.remove(slot);
    this.state.things.delete(String(id));
    this.entries.delete(id);
  }
}

process.on("disconnect", () => process.exit());
const [{ squares, threshold }] = await once(process, "message");
const transport = new WebSocketTransport({ pingInterval: 0, maxPayload: 16 << 20 });
const server = new Server({ transport, greet: false, gracefullyShutdown: false });
server.define("square", SquareRoom);
await server.listen(0, "127.0.0.1");
const url = `ws://127.0.0.1:${transport.server.address().port}`;
const open = async (square) => {
  const { roomId } = await matchMaker.createRoom("square", { square, threshold });
  return { ...square, url, roomId };
};
process.send(await Promise.all(squares.map(open)));
