import type { Subscription } from "./areas.js";
import * as check from "./arguments.js";
import { optional } from "./arguments.js";
import { fieldsOf } from "./changes.js";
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
  /** Whether to have all but the 50 nearest and the featured objects updated only twice a second. */
  lessDetail?: boolean;
  /** At least so many frames a second, up to 50, while anything in sight changes. The usual is 10. */
  framesPerS?: number;
  /** How long to look for a server before ending with an `UnreachableError`. 30 s by default. */
  patienceMs?: number;
  /** Opens WebSockets some other way, for example to trust a private certificate in Node. */
  openSocket?(url: string): Socket;
}

const VIEWERS = ["avatar", "camera", "subscription"] as const;
const FIELDS = [
  "servers",
  "token",
  ...VIEWERS,
  "budgetBytesPerS",
  "spendsBudget",
  "lessDetail",
  "framesPerS",
  "patienceMs",
  "openSocket",
];

/** A copy of the options, or an error that names the one that is wrong. */
export function checkedOptions(given: Options): Options {
  const options = fieldsOf("the options", given, FIELDS);
  const servers = check.list("servers", options.servers).map((it) => check.string("a server", it));
  if (servers.length === 0) check.reject("servers", "is empty");
  const viewers = VIEWERS.filter((name) => options[name] !== undefined);
  if (viewers.length > 1) check.reject(viewers.join(" and "), "can't be given together");
  optional(options.camera, (it) =>
    check.record("camera", it, ["id", "place", "rotation", "threshold", "layers"]),
  );
  optional(options.subscription, (it) => check.record("subscription", it, ["id", "area"]));
  optional(options.token, (it) => check.string("token", it));
  optional(options.spendsBudget, (it) => check.boolean("spendsBudget", it));
  optional(options.lessDetail, (it) => check.boolean("lessDetail", it));
  optional(options.patienceMs, (it) => notNegative("patienceMs", it));
  optional(options.openSocket, (it) => check.callable("openSocket", it));
  const framesPerS = optional(options.framesPerS, frameRate);
  return {
    ...options,
    servers,
    framesPerS,
    budgetBytesPerS: optional(options.budgetBytesPerS, budget),
  };
}

/** A budget as the wire carries it. The largest there is as good as `Infinity`. */
export function budget(bytesPerS: number): number {
  return Math.min(Math.ceil(notNegative("the budget", bytesPerS)), 2 ** 32 - 1);
}

/** A frame rate as the wire carries it. */
export function frameRate(framesPerS: number): number {
  return Math.min(Math.ceil(notNegative("the frame rate", framesPerS)), 2 ** 32 - 1);
}

function notNegative(name: string, value: number): number {
  return check.number(name, value) >= 0 ? value : check.reject(name, `is ${value}`);
}
