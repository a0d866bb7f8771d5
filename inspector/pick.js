// The picked object and viewer, as the servers have them.

import { repeat } from "./api.js";
import { distance } from "./text.js";

/** @import { Description, Mirrored, Prospect } from "./answers.js" */

const REFRESH_MS = 250;

export class Pick {
  /** 0 is nothing. */
  objectId = 0;
  viewerId = 0;
  /** @type {(Mirrored & { id: number, server: number }) | undefined} */
  object;
  /** @type {(Prospect & { id: number, server: number }) | undefined} */
  viewer;
  /** The server that runs its view, if the object is a viewer. @type {number | undefined} */
  viewServer;
  /** Whether the servers have answered since the pick was made. */
  isAnswered = false;

  /** @param {import("./api.js").Api} api @param {import("./cluster.js").Cluster} cluster */
  constructor(api, cluster) {
    repeat(REFRESH_MS, async () => {
      const { objectId, viewerId } = this;
      if (!objectId && !viewerId) return;
      const question = `objects/${objectId}?viewer=${viewerId}`;
      const asked = cluster.answering.map(async ({ origin }) =>
        (await api.ask(origin, question)).json(),
      );
      const answers = (await Promise.allSettled(asked)).flatMap((it) =>
        "value" in it ? it.value : [],
      );
      if (objectId === this.objectId && viewerId === this.viewerId) this.#take(answers);
    });
  }

  /** The rule's word, from the view's server if that has both. */
  get isNear() {
    const { object, viewer } = this;
    if (!object || !viewer) return false;
    return viewer.is_visible ?? distance(viewer.place, object.place) <= object.sight_mm;
  }

  /** Whether the viewer may also see the object's layer. */
  get isVisible() {
    return this.isNear && !!this.viewer?.is_allowed;
  }

  /** @param {{ objectId?: number, viewerId?: number }} ids */
  choose(ids) {
    Object.assign(this, ids, { isAnswered: false });
    if (this.object?.id !== this.objectId) this.object = undefined;
    if (this.viewer?.id !== this.viewerId) this.viewer = undefined;
  }

  /** Only the server that runs the view can say why, wherever the client is connected.
   * Failing that, the newest copy is shown.
   * @param {Description[]} answers */
  #take(answers) {
    answers.sort(
      (a, b) => (b.object?.version ?? 0) - (a.object?.version ?? 0) || a.server - b.server,
    );
    const serving = answers.find(({ viewer }) => viewer);
    const holding = serving?.object ? serving : answers[0];
    this.object = holding?.object
      ? { ...holding.object, id: this.objectId, server: holding.server }
      : undefined;
    this.viewer = serving?.viewer
      ? { ...serving.viewer, id: this.viewerId, server: serving.server }
      : undefined;
    this.viewServer = answers.find((answer) => answer.is_viewer)?.server;
    this.isAnswered = true;
  }
}
