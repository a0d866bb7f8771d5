import type { Encoded } from "./requests.js";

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

export interface ConnectionEvents {
  message(connection: Connection, message: Uint8Array): void;
  broke(connection: Connection, problem: string): void;
}

/** One WebSocket. Once it is closed, nothing more is heard from it. */
export class Connection {
  /** Whether it has failed for the server's certificate. */
  isUntrusted = false;
  #socket?: Socket;
  #isClosed = false;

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
    this.#socket.addEventListener("error", (event) => {
      this.isUntrusted = DISTRUST.test(event.error?.code ?? "");
      broke(event.message ?? "it failed");
    });
    this.#socket.addEventListener("close", () => broke("it closed the connection"));
  }

  send(message: Encoded): void {
    this.#socket?.send(new Uint8Array(message));
  }

  close(): void {
    this.#isClosed = true;
    if (this.#socket?.terminate) this.#socket.terminate();
    else this.#socket?.close();
  }
}
