import type { Subscription } from "./areas.js";
import type { Socket } from "./connection.js";
import type { Camera, NewObject } from "./world.js";

/** Where to connect, and as whom. */
export interface Options {
  /** Addresses such as `ws://127.0.0.1:7400`, three of which are dialled at once. One is enough. */
  servers: readonly string[];
  /** The login token, where the cluster asks for one. */
  token?: string;
  /** The avatar to log in as, and to view from. Without one, the client only writes and reads. */
  avatar?: NewObject;
  /** In place of `avatar`: a viewer that nobody sees. A player's token must allow it. */
  camera?: Camera;
  /** In place of `avatar`, for a service: sees every object in an area, and hears its events. */
  subscription?: Subscription;
  /** The most that this viewer wants to be sent. The server has a default. */
  budgetBytesPerS?: number;
  /** Whether to have all of that spent in a crowd, on fresher distant objects. */
  spendsBudget?: boolean;
  /** How long to look for a server before ending with an `UnreachableError`. 30 s by default. */
  patienceMs?: number;
  /** Opens WebSockets some other way, for example to trust a private certificate in Node. */
  openSocket?(url: string): Socket;
}
