import type { Connection } from "./connection.js";
import { ATTEMPT_TIMEOUT_MS } from "./dialer.js";

/** A second connection, which has been sent its Hello and is not read yet. */
interface Successor {
  connection: Connection;
  /** The token that its Hello had. */
  token: string;
  /** Its messages, which come after all of the old connection's. */
  kept: Uint8Array[];
}

/** A Redirect with a `transfer`, from when it is followed until the old connection says `moved`. */
export class Transfer {
  #successor?: Successor;
  #timeout: ReturnType<typeof setTimeout>;

  constructor(
    readonly key: Uint8Array,
    onTimeout: () => void,
  ) {
    this.#timeout = setTimeout(onTimeout, ATTEMPT_TIMEOUT_MS);
  }

  connect(connection: Connection, token: string): void {
    this.#successor = { connection, token, kept: [] };
  }

  isOn(connection: Connection): boolean {
    return this.#successor?.connection === connection;
  }

  /** Keeps a message of the new connection for later. */
  keep(message: Uint8Array): void {
    this.#successor?.kept.push(message);
  }

  /** Stops waiting, and hands over the new connection if there is one. */
  end(): Successor | undefined {
    clearTimeout(this.#timeout);
    return this.#successor;
  }
}
