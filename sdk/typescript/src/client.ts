import { type Area, cameraPlace } from "./areas.js";
import * as check from "./arguments.js";
import {
  account,
  creation,
  Fields,
  fieldsOf,
  isWhole,
  normalised,
  PATCH_FIELDS,
} from "./changes.js";
import { type DealPart, updatesOf } from "./deals.js";
import { RefusedError, StoppedError } from "./errors.js";
import type { ClientEvents } from "./events.js";
import type { JournalEntry } from "./journal-entries.js";
import * as journal from "./journal.js";
import { Moves } from "./moves.js";
import { checkedFilter, type Filter, newestOf } from "./finds.js";
import { budget, checkedOptions, frameRate, type Options } from "./options.js";
import type { Properties } from "./properties.js";
import * as requests from "./requests.js";
import { CAMERA_LAYER, type ControlChange, type ViewSettings } from "./rights.js";
import { MAX_PARCEL_ACCOUNTS, MAX_REASON_BYTES } from "./rules.js";
import { Session } from "./session.js";
import { type Addressee, addressee, type CallHandler } from "./talk.js";
import { worldPose } from "./transform.js";
import * as utf8 from "./utf8.js";
import type {
  Avatar,
  Change,
  Condition,
  InTerm,
  NewChild,
  NewObject,
  OnValues,
  Patch,
  Place,
  Pose,
  Reach,
  Rotation,
  Scan,
  World,
  WorldObject,
} from "./world.js";
import { isOnLand } from "./world.js";

/**
 * A connection to a cluster that outlives any one server.
 *
 * Writes resolve to the object's new version once that is on a majority of disks. Each takes
 * effect at most once, and those to one object take effect in the order of the calls.
 */
export class Client {
  #session: Session;
  #moves = new Moves((move) => this.#submit(move));
  #login?: Promise<number>;
  #connected?: Promise<void>;
  /** A subscriber logs in only once it knows how large the regions are. */
  #firstArea?: Area;
  /** The version of the last of a service's moves of the avatar that the game was told of. */
  #toldMove?: number;
  /** The same, unless its acknowledgement has been refused. */
  #acknowledgedMove?: number;

  /** Prepares a client, so that listeners can be added before `connect` brings the first frame. */
  constructor(given: Options) {
    const { camera, ...options } = checkedOptions(given);
    if (camera) options.avatar = { ...camera, sizeMm: 1, layer: CAMERA_LAYER };
    const login = check.optional(options.avatar, (avatar) => creation("login", avatar));
    if (options.subscription) {
      const { id, area } = options.subscription;
      const fields = new Fields(id);
      fields.id("id", id);
      this.#firstArea = fields.area(area);
    }
    this.#session = new Session(options);
    if (login) {
      this.#login = this.#write(login);
      this.#session.loginNumber = this.#session.changes.lastNumber;
      // Its failure is reported by `connect`.
      this.#login.then(() => this.#tellOfMove()).catch(() => {});
      this.on("frame", () => this.#tellOfMove());
    }
  }

  /** Resolves once a server has welcomed the client and its avatar, if any, is logged in. */
  connect(): Promise<void> {
    return (this.#connected ??= this.#connect());
  }

  /** Adds a listener, and returns the function that removes it. */
  on<Name extends keyof ClientEvents>(name: Name, listener: ClientEvents[Name]): () => void {
    return this.#session.listeners.add(name, listener);
  }

  /** What the viewer sees, by id, with its own avatar. It is kept through changes of server. */
  get objects(): ReadonlyMap<number, WorldObject> {
    return this.#session.set.objects;
  }

  /**
   * The server's clock when it made the last frame, in milliseconds. It may jump when another
   * server takes the view over.
   */
  get serverTimeMs(): number | undefined {
    return this.#session.set.timeMs;
  }

  /** The viewer's own threshold and layers, as the last frame named them. */
  get settings(): ViewSettings {
    return this.#session.set.settings;
  }

  /** Those of the viewer's own avatar, as a server last told them. */
  get privateProperties(): Properties {
    return this.#session.ownPrivate.properties;
  }

  /** Where in the world an object in the set is. Ask between frames, or when one has been applied. */
  worldPoseOf(id: number): Pose | undefined {
    return worldPose(id, (id) => this.objects.get(id), this.world);
  }

  /** The land, the threshold and the grace period, once connected. */
  get world(): World | undefined {
    return this.#session.world;
  }

  /** The address of the server that the client is connected to, unless it is between servers. */
  get server(): string | undefined {
    return this.#session.url;
  }

  /** Makes an object whose id is not in use. */
  async create(object: NewObject | NewChild): Promise<number> {
    return this.#write(creation("create", object));
  }

  /** Sets some fields of an object or an avatar. A new place may be a step or a world away. */
  async update(
    id: number,
    patch: Patch,
    condition: Condition & OnValues & InTerm = {},
  ): Promise<number> {
    const fields = fieldsOf("the patch", patch, PATCH_FIELDS);
    const known = ["expectedVersion", "expected", "term"];
    const { term, ...expected } = fieldsOf("the condition", condition, known);
    const control = check.optional(term, (it) => this.#inTerm("use", it));
    return this.#write({ ...fields, ...expected, control, verb: "update", id });
  }

  /**
   * Moves and perhaps turns something that is moved again and again, such as an avatar.
   *
   * While 16 such moves of one object await their answers, the next is held back, and a later one
   * replaces it. So a slow cluster is sent fewer, and has no backlog of them to work off. A move
   * that was replaced resolves to `undefined`. If it turned the object, that is kept.
   */
  async moveLatest(id: number, place: Place, rotation?: Rotation): Promise<number | undefined> {
    if (place === undefined) check.reject("place", "is missing");
    return this.#moves.push(normalised({ verb: "update", id, place, rotation }));
  }

  /** Sends up to 1,024 bytes to those who see the object. Resolves to the version that it was at. */
  async emit(
    id: number,
    payload: Uint8Array,
    options: Reach & Condition & InTerm = {},
  ): Promise<number> {
    const known = ["radiusMm", "expectedVersion", "term"];
    const { term, ...fields } = fieldsOf("the options", options, known);
    const control = check.optional(term, (it) => this.#inTerm("use", it));
    return this.#write({
      ...fields,
      control,
      verb: "emit",
      id,
      data: check.bytes("payload", payload),
    });
  }

  /** For a service: lets a viewer see a layer until its next login, and cancels any revocation. */
  grantLayer(avatar: number, layer: number): Promise<number> {
    return this.#write({ verb: "update", id: avatar, access: { verb: "grant", layer } });
  }

  /** For a service: hides a layer from a viewer, now and after any login, whatever its token says. */
  revokeLayer(avatar: number, layer: number): Promise<number> {
    return this.#write({ verb: "update", id: avatar, access: { verb: "revoke", layer } });
  }

  /** For a service: hides a layer from a viewer until its next login, and cancels any revocation. */
  withdrawLayer(avatar: number, layer: number): Promise<number> {
    return this.#write({ verb: "update", id: avatar, access: { verb: "withdraw", layer } });
  }

  /**
   * For a service: puts an avatar on a private layer that it then sees, now and at each login, and has
   * its player create things there. Layer 0 ends that. With a `place`, the same change moves it.
   */
  async pin(avatar: number, layer: number, to: { place?: Place } = {}): Promise<number> {
    const { place } = fieldsOf("the options", to, ["place"]);
    return this.#write({ verb: "update", id: avatar, place, access: { verb: "pin", layer } });
  }

  /** For a service: gives control, offers it, or with `{}` takes it back. Resolves to the new term. */
  async setControl(id: number, to: { holder?: number; isClaimable?: boolean }): Promise<number> {
    const { holder, isClaimable } = fieldsOf("the control", to, ["holder", "isClaimable"]);
    const control = { verb: "set", avatar: holder, isClaimable } as const;
    return this.#write({ verb: "update", id, control });
  }

  /** Takes control of a free object in the set. Resolves to the term to name in changes to it. */
  claim(id: number): Promise<number> {
    const control = this.#inTerm("claim", this.objects.get(id)?.control?.term ?? 0);
    return this.#write({ verb: "update", id, control });
  }

  /** Gives up the control that began with `term`. */
  release(id: number, term: number): Promise<number> {
    return this.#write({ verb: "update", id, control: this.#inTerm("release", term) });
  }

  /** Gives a connected subscriber another area, anywhere on the land. */
  setArea(area: Area): Promise<number> {
    return this.#writeArea({ verb: "update" }, area);
  }

  /** Deletes an object. What hangs from it stays where it is, or goes too `withChildren`. */
  async delete(
    id: number,
    options: Condition & OnValues & { readonly withChildren?: boolean } = {},
  ): Promise<number> {
    const known = ["expectedVersion", "expected", "withChildren"];
    const { withChildren = false, ...expected } = fieldsOf("the options", options, known);
    const verb = check.boolean("withChildren", withChildren) ? "deleteWithChildren" : "delete";
    return this.#write({ ...expected, verb, id });
  }

  /** Reads one object, no older than any change that was acknowledged before this call. */
  async read(id: number): Promise<WorldObject> {
    if (!isWhole(check.number("id", id))) throw new RefusedError("BAD_ID", `object ${id}`);
    return (await this.#query(`object ${id}`, (n) => requests.read(n, id))) as WorldObject;
  }

  /**
   * For a service or an operator: reads an avatar, logged in or not. One that is logged out has the
   * version 0, and only what is saved for its next login, which may be nothing.
   */
  async readAvatar(id: number): Promise<Avatar> {
    const [session, subject] = [this.#session, `avatar ${new Fields(id).id("id", id)}`];
    session.guard.isRequired = true;
    const asked = session.ask(session.queries, subject, (n) => requests.read(n, id), true);
    const found = (await asked.catch((error: RefusedError) => {
      // It is a player who asks.
      throw error.refusal === "UNKNOWN_ID" ? new RefusedError("FORBIDDEN", subject) : error;
    })) as WorldObject;
    if (!found.isAvatar) throw new RefusedError("WRONG_KIND", subject, "that is no avatar's id");
    return { privateProperties: new Map(), ...found, id };
  }

  /** Reads all that one region stores. Regions are counted row by row from 0. */
  async scan(region: number): Promise<Scan> {
    check.number("region", region);
    // A server would end the session for a region that is not on the land.
    const { columns, rows } = this.world ?? (await this.#session.firstWelcome());
    if (!isWhole(region) || region >= columns * rows)
      throw new RefusedError("OFF_LAND", `region ${region}`);
    return (await this.#query(`region ${region}`, (n) => requests.scan(n, region))) as Scan;
  }

  /**
   * For a service or an operator: the objects that pass a filter, in order of id. It has each that
   * passes all along, wherever that goes meanwhile, and none that passes at no time during the call.
   */
  async find(filter: Filter): Promise<WorldObject[]> {
    const checked = checkedFilter(filter);
    this.#session.guard.isRequired = true;
    return newestOf(
      ((await this.#query("the find", (n) => requests.find(n, checked))) as Scan).owned,
    );
  }

  /**
   * For a service: makes all the `parts`, or none. One `dealId` has one outcome, which any later call
   * for it is given too. A deal doesn't wait for earlier writes, so await those that it depends on.
   */
  async transact(dealId: string, parts: readonly DealPart[]): Promise<void> {
    const updates = updatesOf(dealId, parts);
    await this.#rule(`deal ${dealId}`, (n) => requests.transact(n, dealId, updates));
  }

  /** For a service: has every region keep a journal of about so many bytes. 0 turns them off, and empties them. */
  keepJournal(bytesPerRegion: number): Promise<void> {
    return journal.keep(this.#session, bytesPerRegion);
  }

  /**
   * For a service or an operator: the next entries of a region's journal after a `cursor`, or else its
   * first. There are none only if the reader has caught up.
   */
  readJournal(region: number, cursor?: string): Promise<JournalEntry[]> {
    return journal.read(this.#session, region, cursor);
  }

  /** The same entries one by one, and all later ones as they come. It waits for a region that has stopped. */
  journal(region: number, cursor?: string): AsyncGenerator<JournalEntry, never> {
    return journal.follow(this.#session, region, cursor);
  }

  /** For a service: reserves an area for these accounts, in place of any that the same area and layer had. */
  async setParcel(
    area: Area,
    accounts: readonly string[],
    on: { layer?: number } = {},
  ): Promise<void> {
    const names = check.list("accounts", accounts).map((it) => account("an account", it));
    if (names.length > MAX_PARCEL_ACCOUNTS) throw new RefusedError("BAD_RULE", "accounts");
    await this.#writeParcel(area, on, names);
  }

  /** For a service: ends the parcel that has just this area and layer. */
  freeParcel(area: Area, on: { layer?: number } = {}): Promise<void> {
    return this.#writeParcel(area, on);
  }

  /** For a service or an operator: keeps an account out until then. A time in the past lifts a ban. */
  async ban(name: string, until: Date, reason = ""): Promise<void> {
    const untilMs = until?.getTime?.();
    if (!Number.isFinite(untilMs)) check.reject("until", "must be a valid Date");
    const untilS = untilMs <= Date.now() ? 0 : Math.ceil(untilMs / 1000);
    const isTooLong = utf8.encode(check.string("reason", reason)).length > MAX_REASON_BYTES;
    if (isTooLong) throw new RefusedError("BAD_RULE", "reason");
    const ban = { account: account("the account", name), untilS, reason };
    await this.#rule(`the ban of ${name}`, (n) => requests.ban(n, ban));
  }

  /**
   * Calls the game's backend with up to 4,096 bytes, and resolves to the answer of one service.
   * It is never sent twice. After the failure `INTERRUPTED` the service may have had it.
   */
  async call(payload: Uint8Array): Promise<Uint8Array> {
    return this.#session.say(undefined, payload);
  }

  /**
   * For a service: takes its share of the players' calls, until the function that this returns is
   * called. If `handler` throws, that is logged, and the caller is told that no answer will come.
   */
  answerCalls(handler: CallHandler): () => void {
    return this.#session.talk.offer(check.callable("the handler", handler));
  }

  /** For a service: sends a player up to 4,096 bytes. Resolves once they are on its connection. */
  async send(to: Addressee, payload: Uint8Array): Promise<void> {
    await this.#session.say(addressee(to), payload);
  }

  /** Changes the most that this viewer wants to be sent. 0 means the server's default. */
  setBudget(bytesPerS: number): void {
    this.#session.setBudget(budget(bytesPerS));
  }

  /** Changes whether all of the budget is spent in a crowd, on fresher distant objects. */
  setSpendsBudget(spends: boolean): void {
    this.#session.setSpendsBudget(check.boolean("spends", spends));
  }

  /** Asks for at least so many frames a second, up to 50, while anything in sight changes. 0 means the usual 10. */
  setFrameRate(framesPerS: number): void {
    this.#session.setFrameRate(frameRate(framesPerS));
  }

  /** Changes whether all but the 50 nearest and the featured objects are updated only twice a second. */
  setLessDetail(lessDetail: boolean): void {
    this.#session.setLessDetail(check.boolean("lessDetail", lessDetail));
  }

  /** Replaces the token with a newer one that has the same claims, before the old one expires. */
  setToken(token: string): void {
    this.#session.setToken(check.string("the token", token));
  }

  /**
   * Deletes the avatar, if there is one, and disconnects.
   *
   * A login that has not been sent yet never is, since it could take the avatar from a newer client.
   */
  async logOut(): Promise<void> {
    this.#session.isLoggingOut = true;
    const mayBeLoggedIn = () => this.#session.changes.hasSent(this.#session.loginNumber);
    this.on("turnedAway", () => mayBeLoggedIn() || this.close());
    try {
      if (mayBeLoggedIn()) await this.delete(this.#session.avatar);
    } catch (error) {
      if (mayBeLoggedIn()) throw error;
    } finally {
      await this.close();
    }
  }

  /**
   * Ends the session at once. The avatar stays for the world's grace period. A service's last replies
   * are still sent, so await this before `process.exit`.
   */
  async close(): Promise<void> {
    this.#session.finish(new StoppedError("the session was ended by its own client"));
    await this.#session.closed;
  }

  async #connect(): Promise<void> {
    try {
      await Promise.all([this.#session.start(), this.#login]);
      const camera = { verb: "login", sizeMm: 1, layer: CAMERA_LAYER } as const;
      if (!this.#firstArea) return;
      this.#login = this.#writeArea(camera, this.#firstArea);
      this.#session.loginNumber = this.#session.changes.lastNumber;
      await this.#login;
    } catch (error) {
      void this.close();
      throw error;
    }
  }

  async #writeArea(change: Omit<Change, "id">, given: Area): Promise<number> {
    const { avatar: id, world } = this.#session;
    const area = new Fields(id).area(given);
    if (!world) throw new RefusedError("BAD_AREA", "a client that is not yet connected");
    return this.#write({ ...change, id, area, place: cameraPlace(world, area) });
  }

  async #writeParcel(given: Area, on: { layer?: number }, accounts?: string[]): Promise<void> {
    const edge = (it: keyof Area) => check.number(`area.${it}`, given?.[it]);
    const area = { minX: edge("minX"), minY: edge("minY"), maxX: edge("maxX"), maxY: edge("maxY") };
    const isLegal = Object.values(area).every((mm) => isWhole(mm) && mm < 2 ** 32);
    if (!isLegal) throw new RefusedError("BAD_RULE", "the parcel");
    const { layer } = fieldsOf("the options", on, ["layer"]);
    if (layer !== undefined && !(isWhole(check.number("layer", layer)) && layer < CAMERA_LAYER))
      throw new RefusedError("BAD_LAYER", "the parcel");
    this.#session.guard.isRequired ||= layer !== undefined;
    await this.#rule("the parcel", (n) => requests.parcel(n, area, accounts, layer));
  }

  #tellOfMove(): void {
    const avatar = this.objects.get(this.#session.avatar);
    const version = avatar?.unacknowledgedMove;
    // The first frames may show the avatar as an earlier session left it.
    if (version !== undefined && version < this.#session.loginVersion) return;
    const isNews = version !== this.#toldMove;
    this.#toldMove = version;
    this.#acknowledgeMove();
    if (isNews && version) this.#session.listeners.tell("moved", avatar);
  }

  /** The avatar's region refuses its moves until this is sent, so it goes before any that the game makes. */
  #acknowledgeMove(): void {
    const version = this.#toldMove;
    if (version === undefined || version === this.#acknowledgedMove) return;
    this.#acknowledgedMove = version;
    this.#write({ verb: "update", id: this.#session.avatar, acknowledgedMove: version }).catch(
      () => {
        if (this.#acknowledgedMove === version) this.#acknowledgedMove = undefined;
      },
    );
  }

  #inTerm(verb: ControlChange["verb"], term: number): ControlChange {
    return { verb, avatar: this.#session.avatar, term };
  }

  async #write(raw: Change): Promise<number> {
    const change = normalised(raw);
    this.#moves.release(change.id);
    return this.#submit(change);
  }

  async #submit(change: Change): Promise<number> {
    const session = this.#session;
    const { id, place } = change;
    if (id === session.avatar) this.#acknowledgeMove();
    if (id === session.avatar && place && (!this.world || isOnLand(this.world, place))) {
      session.near = place;
    }
    return session.submit(change);
  }

  #rule(subject: string, encode: (request: number) => requests.Encoded): Promise<unknown> {
    return this.#session.ask(this.#session.rulings, subject, encode);
  }

  #query(subject: string, encode: (request: number) => requests.Encoded) {
    return this.#session.ask(this.#session.queries, subject, encode);
  }
}
