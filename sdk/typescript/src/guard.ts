// Keeping a server that is older than 0.3.0 from misreading a request.
//
// Such a server skips the fields that it doesn't know, and answers with success. Its Welcome is like
// 0.3.0's. But it closes the connection for a kind of request that it doesn't know, and reads nothing
// after that. So one of those goes ahead of the first request that it would misread. A newer server
// just refuses it.

import type { Connection } from "./connection.js";
import { ClosedError } from "./errors.js";
import * as requests from "./requests.js";
import type { Change } from "./world.js";

/** No other request has this number. */
export const GUARD_REQUEST = 0;
const OFF_LAND = 2 ** 32 - 1;

export class Guard {
  /** Once it is, each connection needs one. */
  isRequired = false;
  #sentOn?: Connection;

  sendOn(connection: Connection): void {
    if (!this.isRequired || this.#sentOn === connection) return;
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

export function needsGuard({ privateProperties, expected, reserved, access }: Change): boolean {
  const hasLock = reserved?.deletion || reserved?.place || reserved?.layer;
  return Boolean(privateProperties || expected || hasLock || access?.verb === "pin");
}
