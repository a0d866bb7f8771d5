// The words on the picture: why each thing is seen, who the players are, and what they say.

import { kindOf } from "./looks.js";
import { countOf, GEMS, GOLD } from "./purse.js";
import { inMetres, IS_OPEN, NAME, toText } from "./town.js";

/** One thing of each of these kinds gets a label. */
const EXPLAINED = ["cup", "bot", "tower"];
const READING_MS = 6000;
/** After this long, what has just happened is no longer news. */
const STALE_MS = 20_000;
const CHAT_LINES = 4;
const LOST = "Your server has gone, so what you see is frozen until another takes you.";
const IDLE = "Walk about, and see what comes and goes.";
/** The SDK's messages are for a game's developer. These are for its player. */
const PROBLEMS = {
  ON_PARCEL: "That is another player's parcel, so you can't leave a cup there.",
  NO_LISTENER: "Nobody keeps the shop just now, so nothing was bought. Try again in a moment.",
  INTERRUPTED: "The shop's answer was lost. Your purse shows whether you paid.",
  UNAVAILABLE: "The servers for this part of town are down. Try again in a moment.",
};

const element = (id) => document.getElementById(id);
const metres = (m) =>
  m < 1000 ? `${+m.toFixed(m < 20 ? 1 : 0)}\xa0m` : `${+(m / 1000).toFixed(1)}\xa0km`;

export class Captions {
  #player;
  #region;
  #busyUntil = 0;
  #expiry;
  #hasEnded = false;
  #speech = new Map();
  /** By kind, the id that has its label. It keeps that while it can, so that labels don't hop. */
  #labelled = new Map();

  constructor(player) {
    this.#player = player;
    const { client } = player;
    client.on("enter", (object) => this.#explain(object, true));
    client.on("leave", (object) => this.#explain(object, false));
    client.on("update", (object, previous) => {
      if (!object.properties.has(IS_OPEN) || previous.properties.has(IS_OPEN)) return;
      this.tell("The town's service saw a player coming, and opened the door.");
    });
    client.on("event", (id, payload) => this.#hear(id, toText(payload)));
    client.on("lost", () => this.tell(LOST));
    client.on("connected", () => {
      if (element("why").textContent === LOST) this.tell("Another server has taken you over.");
    });
    client.on("error", (error) => this.tellOf(error));
  }

  /** Says what went wrong. The end of the session stays on the screen. */
  tellOf(error) {
    if (this.#hasEnded) return;
    console.warn(error);
    const isEnd = ["ClosedError", "UnreachableError", "MalformedError"].includes(error.name);
    if (!isEnd)
      return this.tell(PROBLEMS[error.refusal ?? error.failure] ?? "That didn't work. Try again.");
    this.tell("You are no longer connected to the town. Reload to log in again.");
    this.#hasEnded = true;
    clearTimeout(this.#expiry);
  }

  /** Says what has just happened, and keeps the cups from interrupting for a while. */
  tell(text) {
    this.#busyUntil = Date.now() + READING_MS;
    this.#show(text);
  }

  #show(text) {
    if (this.#hasEnded) return;
    element("why").textContent = text;
    clearTimeout(this.#expiry);
    if (text !== LOST)
      this.#expiry = setTimeout(() => (element("why").textContent = IDLE), STALE_MS);
  }

  draw(things, scene) {
    this.#notePlace();
    const [gold, gems] = [GOLD, GEMS].map((it) =>
      countOf(it, this.#player.client.privateProperties),
    );
    element("purse").textContent = `${gold} gold, ${gems} ${gems === 1 ? "gem" : "gems"}`;
    element("count").textContent = things.length;
    element("threshold").textContent = this.#player.client.world.threshold;
    const pixelOf = ({ x, y, z, size, object }) =>
      scene.pixelOf({ x, y, z: z + size * (object.isAvatar ? 0.5 : 1) });
    const labels = [];
    const players = things.filter((it) => it.kind === "player" && pixelOf(it));
    for (const player of players) {
      const { id } = player.object;
      const text = this.#speech.get(id)?.text ?? "";
      labels.push({ ...pixelOf(player), kind: "player", title: this.#nameOf(id), text });
    }
    for (const kind of EXPLAINED) {
      const choices = things.filter(
        (it) => it.kind === kind && !it.object.parent && hasRoom(pixelOf(it), labels),
      );
      const thing =
        choices.find(({ object }) => object.id === this.#labelled.get(kind)) ??
        choices.sort((a, b) => b.size / b.away - a.size / a.away)[0];
      this.#labelled.set(kind, thing?.object.id);
      if (!thing) continue;
      const [title, text] = [
        `A ${metres(thing.size)} ${kind}`,
        `seen within ${this.#range(thing)}`,
      ];
      labels.push({ ...pixelOf(thing), kind, title, text });
    }
    element("labels").replaceChildren(...labels.map(toElement));
  }

  /** The whole rule: a thing is seen from under its size divided by the threshold. */
  #range({ size }) {
    return metres(size / this.#player.client.world.threshold);
  }

  #explain(object, hasEntered) {
    const [kind, pose] = [kindOf(object), inMetres(object)];
    if (kind === "statue" && hasEntered) {
      this.tell(
        "The service granted you a private layer. Nobody outside sees the statues, or you.",
      );
    } else if (kind === "statue") {
      this.tell("You have left the garden, so the servers no longer send you what is in it.");
    } else if (kind === "cup" && !object.parent && !object.layer && Date.now() > this.#busyUntil) {
      const what = hasEntered ? "appeared, because it is within" : "vanished, because it is beyond";
      const why = `its size of ${metres(pose.size)} ÷ ${this.#player.client.world.threshold}`;
      this.#show(`A cup ${what} ${this.#range(pose)}, which is ${why}.`);
    }
  }

  #notePlace() {
    const { name, pose, client } = this.#player;
    const { columns, regionSideMm } = client.world;
    const [column, row] = [pose.x, pose.y].map((m) => Math.floor((m * 1000) / regionSideMm));
    const region = row * columns + column;
    if (region !== (this.#region ?? region)) {
      this.tell(`You crossed a border: region ${this.#region} handed you off to region ${region}.`);
    }
    this.#region = region;
    element("place").textContent = `${name}, in region ${region}`;
  }

  #hear(id, text) {
    const speech = { text };
    this.#speech.set(id, speech);
    setTimeout(() => this.#speech.get(id) === speech && this.#speech.delete(id), READING_MS);
    const lines = element("lines");
    lines.appendChild(document.createElement("p")).textContent = `${this.#nameOf(id)}: ${text}`;
    if (lines.children.length > CHAT_LINES) lines.firstChild.remove();
  }

  #nameOf(id) {
    return toText(this.#player.client.objects.get(id)?.properties.get(NAME)) || "Someone";
  }
}

/** Whether a label fits above a pixel. The sides of the picture are left to the panels. */
function hasRoom(pixel, labels) {
  if (!pixel || pixel.y < 50 || Math.abs(pixel.x / innerWidth - 0.5) > 0.22) return false;
  return labels.every(({ x, y }) => Math.abs(x - pixel.x) > 150 || Math.abs(y - pixel.y) > 45);
}

function toElement({ x, y, kind, title, text }) {
  const label = Object.assign(document.createElement("div"), { className: kind });
  label.append(Object.assign(document.createElement("b"), { textContent: title }), text);
  Object.assign(label.style, { left: `${x}px`, top: `${y}px` });
  return label;
}
