// Keeping a server that is older than 0.3.0 from misreading a request.
//
// Such a server skips the fields that it doesn't know, and answers with success. Its Welcome is like
// 0.3.0's. But it closes the connection for a kind of request that it doesn't know, and reads nothing
// after that. So one of those goes ahead of the first request that it would misread. A newer server
// just refuses it.

import type { Connection } from "./connection.js";
import { ClosedError, MalformedError } from "./errors.js";
import * as requests from "./requests.js";
import type { Change } from "./world.js";

/** No other request has this number. */
export const GUARD_REQUEST = 0;
const OFF_LAND = 2 ** 32 - 1;

export class Guard {
  /** Once it is, each connection needs one. */
  isRequired = false;
  #sentOn?: Connection;
  /** Rules and outfits came with 0.2.0, whose Welcome says so. They need a guard only if it doesn't. */
  #usesRules = false;
  #lacksRules?: Connection;

  note(change: Change): void {
    const { privateProperties, expected, reserved, access, owner, movement, outfit } = change;
    const hasLock = reserved?.deletion || reserved?.place || reserved?.layer;
    this.isRequired ||= Boolean(privateProperties || expected || hasLock || access?.verb === "pin");
    const ofRules = [owner, reserved, movement, outfit, change.isFeatured, change.isForAvatar];
    this.#usesRules ||= ofRules.some((it) => it !== undefined);
  }

  /** Throws if the server may have misread what went right behind the Hello. */
  takeFeatures(connection: Connection, features = 0): void {
    if (features & requests.RULES) return;
    this.#lacksRules = connection;
    if (this.#usesRules)
      throw new MalformedError("the server's release has no rules or outfits; upgrade the servers");
  }

  sendOn(connection: Connection): void {
    const isNeeded = this.isRequired || (this.#usesRules && this.#lacksRules === connection);
    if (!isNeeded || this.#sentOn === connection) return;
    this.#sentOn = connection;
    connection.send(requests.journal(GUARD_REQUEST, OFF_LAND, ""));
  }

  /** Why the session ends, if that is why its server has closed the connection with this `message`. */
  explain(connection: Connection, message: string): ClosedError | undefined {
    if (this.#sentOn !== connection || !message.includes("of an unknown kind")) return undefined;
    const why = "the server is older than 0.3.0, and would misread a request; upgrade the servers";
    return new ClosedError("WRONG_PROTOCOL", why);
  }
}
