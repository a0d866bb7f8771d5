import * as check from "./arguments.js";
import type { CloseReason, MeridianError } from "./errors.js";
import type { Properties } from "./properties.js";
import type { SetEvents } from "./set.js";
import type { WorldObject } from "./world.js";

/** Everything that a client can be listened to for. */
export interface ClientEvents extends SetEvents {
  /** A whole frame has been applied. The set is what this version of the avatar sees. */
  frame(avatarVersion: number): void;
  /** A service has sent this player a message. */
  message(payload: Uint8Array): void;
  /** The avatar's private properties are now these. */
  privateProperties(properties: Properties): void;
  /** A server took the session: at first, after a redirect, or after a loss. */
  connected(url: string): void;
  /** The server is gone or silent. The set is kept, and grows old until the next `connected`. */
  lost(): void;
  /** A server would not serve the session for now. Another try will follow. */
  turnedAway(reason: CloseReason, retryAfterMs: number): void;
  /** Whether distant objects are being slowed to fit the budget. */
  throttled(isThrottled: boolean): void;
  /** Whether the server has stopped reading this client's changes for now. */
  pushedBack(isPushedBack: boolean): void;
  /** Changes are waiting for these regions, which have lost their majority. */
  regionsStopped(regions: number[]): void;
  /**
   * A service has moved the avatar, which is now so. Move on from there: the moves that were made
   * before this are refused as `MOVED`.
   */
  moved(avatar: WorldObject): void;
  /** The session is over, and not by the client's choice. If nobody hears of it, it is thrown. */
  error(error: MeridianError): void;
}

type Name = keyof ClientEvents;

const NAMES: Record<Name, true> = {
  enter: true,
  update: true,
  leave: true,
  event: true,
  dropped: true,
  settings: true,
  frame: true,
  moved: true,
  message: true,
  privateProperties: true,
  connected: true,
  lost: true,
  turnedAway: true,
  throttled: true,
  pushedBack: true,
  regionsStopped: true,
  error: true,
};

/** Those who listen to a client. */
export class Listeners {
  #byName = new Map<Name, Set<(...details: any[]) => void>>();

  add<N extends Name>(name: N, listener: ClientEvents[N]): () => void {
    if (!Object.hasOwn(NAMES, name)) check.reject(`"${name}"`, "is not the name of any event");
    check.callable("the listener", listener);
    // A new set, so that a listener which is added during an event hears only the next one.
    this.#byName.set(name, new Set(this.#byName.get(name)).add(listener));
    return () => void this.#byName.get(name)?.delete(listener);
  }

  has(name: Name): boolean {
    return !!this.#byName.get(name)?.size;
  }

  /** A listener's exception is thrown later, so that it can't leave a frame half applied. */
  tell<N extends Name>(name: N, ...details: Parameters<ClientEvents[N]>): void {
    for (const listener of this.#byName.get(name) ?? []) {
      try {
        if (this.#byName.get(name)?.has(listener)) listener(...details);
      } catch (error) {
        throwLater(error);
      }
    }
  }
}

/** Reports an error as uncaught, without disturbing the caller. */
export function throwLater(error: unknown): void {
  queueMicrotask(() => {
    throw error;
  });
}
