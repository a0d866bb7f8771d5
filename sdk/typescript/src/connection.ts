import { type Encoded, joined } from "./requests.js";

/** As much of the standard WebSocket as the SDK uses. */
export interface Socket {
  binaryType: string;
  send(message: Uint8Array<ArrayBuffer>): void;
  close(): void;
  addEventListener(type: string, listener: (event: any) => void): void;
  /** Node's `ws` has this, and would otherwise wait 30 s for a dead server to say goodbye. */
  terminate?(): void;
}

/** How sockets are opened unless a client says otherwise. Node's entry point replaces it. */
export const platform = { openSocket: (url: string): Socket => new WebSocket(url) };

/** The codes by which Node says that it doesn't trust a certificate. A browser never says why. */
const DISTRUST = /CERT|^UNABLE_TO_VERIFY_LEAF_SIGNATURE$/;

/** A server has this long to read a closed connection's last replies, and hang up. */
const LINGER_MS = 2000;

export interface ConnectionEvents {
  message(connection: Connection, message: Uint8Array): void;
  broke(connection: Connection, problem: string): void;
}

/** One WebSocket. Once it is closed, nothing more is heard from it. */
export class Connection {
  /** Whether it has failed for the server's certificate. */
  isUntrusted = false;
  hasOpened = false;
  #socket?: Socket;
  #isClosed = false;
  #hasEnded = false;

  constructor(
    readonly url: string,
    openSocket: (url: string) => Socket,
    events: ConnectionEvents,
  ) {
    const broke = (problem: string) => this.#isClosed || events.broke(this, problem);
    try {
      this.#socket = openSocket(url);
    } catch (error) {
      queueMicrotask(() => broke(String(error)));
      return;
    }
    this.#socket.binaryType = "arraybuffer";
    this.#socket.addEventListener("message", ({ data }: { data: ArrayBuffer }) => {
      if (!this.#isClosed) events.message(this, new Uint8Array(data));
    });
    this.#socket.addEventListener("open", () => (this.hasOpened = true));
    this.#socket.addEventListener("error", (event) => {
      this.isUntrusted = DISTRUST.test(event.error?.code ?? "");
      broke(event.message ?? "it failed");
    });
    this.#socket.addEventListener("close", () => {
      this.#hasEnded = true;
      broke("it closed the connection");
    });
  }

  send(message: Encoded): void {
    if (!this.#hasEnded) this.#socket?.send(joined(message));
  }

  /**
   * Closes it after all that is sent in this turn of the event loop, such as the replies of handlers
   * that have just finished. Resolves once the server has read that, or has had its time.
   */
  async closeGently(): Promise<void> {
    this.#isClosed = true;
    await new Promise((resolve) => setTimeout(resolve, 0));
    if (!this.#hasEnded) {
      await new Promise<void>((resolve) => {
        const timeout = setTimeout(resolve, LINGER_MS);
        this.#socket?.addEventListener("close", () => resolve(clearTimeout(timeout)));
        this.#socket?.close();
      });
    }
    this.close();
  }

  close(): void {
    this.#isClosed = this.#hasEnded = true;
    if (this.#socket?.terminate) this.#socket.terminate();
    else this.#socket?.close();
  }
}
