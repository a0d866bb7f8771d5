// The player: all that it asks of Meridian is in this file.

import { Client, Interpolator } from "../../sdk/typescript/bundle/meridian.js";
import { kindOf } from "./looks.js";
import { countOf, GEMS } from "./purse.js";
import { BUY, GEM_PRICE, OFFER } from "./trade.js";
import { HAT, HEAD, IS_OPEN, LEASE, NAME, PRICES, START } from "./town.js";
import { beside, distance, inMetres, toBytes, toPlace, toRotation, toText } from "./town.js";

const NAMES = ["Ada", "Bo", "Cy", "Dee", "Eli", "Fay", "Gus", "Ida", "Jo", "Kit", "Lou", "Max"];
/** An avatar's place is its middle, which is this far above its feet. */
const MIDDLE = 1;
/** Where others see a cup that it carries, and where it sees that itself. */
const HAND = { x: 0.45, y: -0.35, z: 0 };
const IN_VIEW = { x: 1.7, y: -0.6, z: 0.4 };
/** How near something must be to be used. */
const REACH = { cup: 4, tram: 10, shop: 6, player: 4 };

/**
 * This tab's avatar id, which outlives a reload. A real world's login service would choose it, and
 * put it in a token.
 */
export async function chooseId() {
  // A duplicated tab has a copy of the storage, but not the lock.
  const lock = (id) =>
    new Promise((resolve) => {
      const hold = () => new Promise(() => resolve(true));
      navigator.locks
        .request(id, { signal: AbortSignal.timeout(2000) }, hold)
        .catch(() => resolve(false));
    });
  while (!(sessionStorage.avatar && (await lock(sessionStorage.avatar))))
    sessionStorage.avatar = 9_000_000_000 + Math.floor(Math.random() * 1e9);
  return Number(sessionStorage.avatar);
}

export class Player {
  /** Where it is drawn. That follows the keys at once, and never waits for a server. */
  pose = {
    x: START.x + Math.random() * 2 - 1,
    y: START.y - Math.random() * 3,
    z: MIDDLE,
    yaw: Math.PI / 2,
  };
  #interpolator;
  #lastSent;
  /** While it rides: the tram's id, and where on it. */
  #seat;
  /** While it carries a cup: the cup's id, the term of its control, and where it stood. */
  #cup;
  /** While a claim is unanswered: the pose in which it was made, as JSON. */
  #claimedFrom;
  /** The avatars that have offered it a gem. */
  #sellers = new Set();
  /** A closing page may still hear from its server, but can ask nothing more. */
  #hasLeft = false;

  constructor(servers, id) {
    this.id = id;
    Object.assign(this.pose, JSON.parse(sessionStorage.spot ?? "{}"));
    this.name = `${NAMES[id % NAMES.length]} ${id % 100}`;
    const properties = { [NAME]: toBytes(this.name) };
    const avatar = { id: this.id, place: toPlace(this.pose), sizeMm: 1800, properties };
    // A world without keys believes these claims. A real one would want them signed.
    const token = JSON.stringify({ sub: `${this.id}`, role: "player", avatar: this.id });
    this.client = new Client({ servers, avatar, token });
    this.#interpolator = new Interpolator(this.client);
    // If a reload's last requests didn't get through, the avatar may still have control of a cup.
    this.client.on("enter", ({ id: cup, parent, control }) => {
      if (this.#hasLeft || control?.holder !== id) return;
      if (parent === id) this.#cup = { id: cup, term: control.term };
      else this.client.release(cup, control.term).catch(console.warn);
    });
    this.client.on("message", (seller) => this.#sellers.add(Number(toText(seller))));
    // Only a frame shows that cup, so the spot is kept through any reload before one.
    this.client.on("frame", () => {
      if (!this.#hasLeft && !this.#claimedFrom) delete sessionStorage.spot;
    });
  }

  /**
   * Gives up its cup, and logs out. Control may outlast a logout that a login soon follows, as in a
   * reload. A closing page can await nothing, so all the requests go together.
   */
  leave() {
    this.#hasLeft = true;
    // A release needs the claim's answer. So the next login is there, where it sees that cup and frees it.
    if (this.#claimedFrom) sessionStorage.spot = this.#claimedFrom;
    const cup = this.#cup;
    // The ground ahead may be another's plot, so the cup first goes back to where it stood.
    const places = cup ? [cup.from, this.#groundAhead()].filter(Boolean) : [];
    const requests = places.map((place) => this.#setDown(cup, place));
    if (cup) requests.push(this.client.release(cup.id, cup.term));
    return Promise.allSettled([...requests, this.client.logOut()]);
  }

  /**
   * Goes so many metres ahead and to the left, or wherever its tram goes. Returns all that the
   * servers have sent it, each with its kind and the pose to draw it in now.
   */
  step(ahead, left) {
    const things = [...this.client.objects.values()]
      .filter(({ id }) => id !== this.id)
      .map((object) => {
        const pose = inMetres(this.#interpolator.poseOf(object.id));
        return { ...pose, object, kind: kindOf(object), away: distance(pose, this.pose) };
      });
    const tram = things.find(({ object }) => object.id === this.#seat?.id);
    if (tram) this.#ride(tram);
    else this.#walk(ahead, left, things);
    // The servers' news of this avatar trails the keys, and its cup would trail with that.
    const cup = things.find(({ object }) => object.parent === this.id);
    if (cup) Object.assign(cup, beside(this.pose, IN_VIEW), { yaw: this.pose.yaw + 1 });
    return things;
  }

  /** Tells the world where it is, if that has changed. Call it ten times a second. */
  async sendPose() {
    const now = JSON.stringify(this.pose);
    // A rider sends nothing: the tram's one move carries it.
    if (this.#seat || now === this.#lastSent) return;
    this.#lastSent = now;
    await this.client.moveLatest(this.id, toPlace(this.pose), toRotation(this.pose.yaw));
  }

  /** A teleport is a move like any other. */
  async teleport(spot) {
    Object.assign(this.pose, this.#onLand(spot), { yaw: spot.yaw ?? this.pose.yaw });
    this.#seat = undefined;
    await this.client.update(this.id, { parent: null, place: toPlace(this.pose) });
  }

  say(text) {
    return this.client.emit(this.id, toBytes(text));
  }

  /** What the E key would do now, if anything. That may end in words to show. */
  choice(things) {
    const nearest = (kind) =>
      things
        .filter((it) => it.kind === kind && it.away < REACH[kind] && !it.object.parent)
        .filter(({ object }) => object.control?.holder !== this.id)
        .sort((a, b) => a.away - b.away)[0];
    const [cup, tram] = [nearest("cup"), nearest("tram")];
    if (this.#seat) return { text: "step off", act: () => this.#stepOff() };
    if (tram) return { text: "board the tram", act: () => this.#board(tram) };
    if (nearest("shop")) return this.#shop();
    if (this.#cup) return { text: "put the cup down", act: () => this.#putDown() };
    if (cup) return { text: "pick up the cup", act: () => this.#pickUp(cup.object.id) };
    return this.#trade(nearest("player")?.object);
  }

  /** A choice that calls the service. */
  #order(text, word) {
    return { text, isOrder: true, act: async () => toText(await this.client.call(toBytes(word))) };
  }

  #shop() {
    return this.client.objects.get(this.id)?.outfit?.has(HEAD)
      ? this.#order(`rent the plot for ${PRICES[LEASE]} gold`, LEASE)
      : this.#order(`get a hat for ${PRICES[HAT]} gold`, HAT);
  }

  #trade(other) {
    if (!other) return;
    const [id, name] = [other.id, toText(other.properties.get(NAME))];
    if (this.#sellers.has(id)) {
      const order = this.#order(`buy ${name}'s gem for ${GEM_PRICE} gold`, `${BUY} ${id}`);
      return { ...order, act: () => order.act().finally(() => this.#sellers.delete(id)) };
    }
    if (countOf(GEMS, this.client.privateProperties) < 1) return;
    return this.#order(`offer ${name} a gem for ${GEM_PRICE} gold`, `${OFFER} ${id}`);
  }

  #walk(ahead, left, things) {
    // Steps are short, so that none passes through a wall.
    const steps = Math.ceil(Math.hypot(ahead, left) / 0.3);
    for (let step = 0; step < steps; step++) {
      const next = this.#onLand(beside(this.pose, { x: ahead / steps, y: left / steps }));
      if (things.some((it) => blocks(it, next) && !blocks(it, this.pose))) return;
      Object.assign(this.pose, next);
    }
  }

  #ride(tram) {
    const yaw = this.pose.yaw + tram.yaw - this.#seat.yaw;
    Object.assign(this.pose, beside(tram, this.#seat.offset), { yaw });
    this.#seat.yaw = tram.yaw;
  }

  async #board({ object: { id }, yaw }) {
    const offset = { x: Math.random() * 3 - 2, y: Math.random() - 0.5, z: MIDDLE + 0.6 };
    this.#seat = { id, offset, yaw };
    this.pose.yaw = yaw;
    try {
      await this.client.update(this.id, {
        parent: id,
        offset: toPlace(offset),
        rotation: toRotation(0),
      });
    } catch (error) {
      await this.#stepOff();
      throw error;
    }
  }

  #stepOff() {
    return this.teleport(beside({ ...this.pose, yaw: this.#seat?.yaw ?? 0 }, { x: 0, y: -3 }));
  }

  /** If two players grab one cup, one claim succeeds, and the other is refused. */
  async #pickUp(id) {
    const from = this.client.objects.get(id)?.place;
    this.#claimedFrom = JSON.stringify(this.pose);
    const claim = this.client.claim(id).finally(() => (this.#claimedFrom = undefined));
    const term = await claim.catch((error) => {
      if (!error.refusal) throw error;
    });
    if (!term) return "Somebody else got to that cup first.";
    if (this.#hasLeft) return;
    this.#cup = { id, term, from };
    const inHand = { parent: this.id, offset: toPlace(HAND), rotation: toRotation(1) };
    await this.client.update(id, inHand, { term });
  }

  async #putDown() {
    const cup = this.#cup;
    // On another player's plot this is refused, and the cup stays in hand.
    await this.#setDown(cup, this.#groundAhead());
    this.#cup = undefined;
    await this.client.release(cup.id, cup.term);
  }

  #groundAhead() {
    return toPlace({ ...this.#onLand(beside(this.pose, { x: 3, y: 0 })), z: 0 });
  }

  #setDown({ id, term }, place) {
    return this.client.update(id, { parent: null, place }, { term });
  }

  #onLand({ x, y }) {
    const { columns, rows, regionSideMm } = this.client.world;
    const clamp = (m, regions) => Math.min(Math.max(m, 1), (regions * regionSideMm) / 1000 - 1);
    return { x: clamp(x, columns), y: clamp(y, rows), z: MIDDLE };
  }
}

/** Meridian has no physics, so walls are the game's own business. */
function blocks({ kind, object, x, y, yaw, size }, spot) {
  if (kind !== "wall" && (kind !== "door" || object.properties.has(IS_OPEN))) return false;
  const from = beside({ x: 0, y: 0, yaw: -yaw }, { x: spot.x - x, y: spot.y - y });
  return Math.abs(from.x) < size / 2 + 0.2 && Math.abs(from.y) < 0.5;
}
