// Lets the operator in, and ties the parts together.

import { Api, repeat, tokenIn } from "./api.js";
import { Camera } from "./camera.js";
import { Cluster } from "./cluster.js";
import { Dots } from "./dots.js";
import { StoppedError } from "./meridian.js";
import { Overlay } from "./overlay.js";
import * as panels from "./panels.js";
import { Pick } from "./pick.js";
import { byId, count, length, readId } from "./text.js";
import { Walker } from "./walker.js";

const DOTS_MS = 400;
const PANELS_MS = 250;
/** The most dots on the map. Servers that have more in the window send the largest. */
const MAX_DOTS = 120_000;
const NO_ID = "An id is a whole number from 1 to 2^53 − 1, such as 8000001 or 8,000,001.";

class Inspector {
  /** @type {Walker | undefined} */
  #walker;
  #api;
  #camera;
  #dots;
  #overlay;
  #cluster;
  #pick;

  /** @param {Api} api @param {import("./answers.js").Pulse} pulse */
  constructor(api, pulse) {
    const pen = penOf("overlay");
    this.#api = api;
    this.#dots = new Dots(penOf("dots"));
    this.#camera = new Camera(pen.canvas, pulse.world.land, (at, { shiftKey }) => {
      const id = this.#dots.pick(at, this.#camera, shiftKey);
      this.#choose(shiftKey ? { viewerId: id } : { objectId: id });
    });
    this.#overlay = new Overlay(pen, this.#camera);
    this.#cluster = new Cluster(api, pulse, {
      joined: (server) => queueMicrotask(() => repeat(DOTS_MS, () => this.#fetchDots(server))),
      // The next page says why, and nothing of this one is left running.
      refused: () => location.reload(),
    });
    this.#pick = new Pick(api, this.#cluster);

    this.#listen();
    repeat(PANELS_MS, async () => this.#writePanels());
    requestAnimationFrame((now) => this.#draw(now, now));
  }

  #listen() {
    const { name, land, threshold } = this.#cluster.world;
    const regions = `${land.columns} × ${land.rows} regions of ${length(land.region_side_mm)}`;
    byId("world").textContent = `${name} · ${regions} · threshold ${threshold}`;
    byId("player").hidden = !this.#cluster.clientsNeedTokens;
    byId("zoom-in").onclick = () => this.#camera.zoom(2);
    byId("zoom-out").onclick = () => this.#camera.zoom(1 / 2);
    byId("fit").onclick = () => this.#camera.fit();
    byId("walk").onclick = () => {
      try {
        if (this.#walker) this.#stopWalking();
        else this.#startWalking();
      } catch (error) {
        this.#cluster.tell("bad", `Your avatar: ${/** @type {Error} */ (error).message}`);
      }
    };
    addEventListener("pagehide", () => this.#stopWalking());
    for (const role of ["object", "viewer"]) {
      const field = byId(`${role}-id`);
      field.onchange = () => {
        const [typed, id] = [field.value, readId(field.value)];
        this.#choose({ [`${role}Id`]: id ?? 0 });
        if (id !== undefined) return field.blur();
        field.value = typed;
        field.setCustomValidity(NO_ID);
        field.reportValidity();
      };
      field.oninput = () => field.setCustomValidity("");
    }
  }

  /** @param {{ objectId?: number, viewerId?: number }} ids */
  #choose(ids) {
    this.#pick.choose(ids);
    const { objectId, viewerId } = this.#pick;
    for (const [role, id] of Object.entries({ object: objectId, viewer: viewerId })) {
      byId(`${role}-id`).value = String(id || "");
      byId(`${role}-id`).setCustomValidity("");
    }
  }

  #startWalking() {
    const [cluster, camera] = [this.#cluster, this.#camera];
    const urls = [...cluster.servers.values()].map(({ listing }) => listing.profile.client_url);
    const walker = new Walker(urls, tokenIn(byId("player").value), camera, (error) => {
      if (this.#walker !== walker || error instanceof StoppedError) return;
      // A server's own words follow the code, which is for programs.
      cluster.tell("bad", `Your avatar: ${error.message.replace(/^.*?\([A-Z_]+\): /, "")}`);
      this.#stopWalking();
    });
    this.#walker = walker;
    this.#choose({ viewerId: walker.id });
    // Near enough to see people come and go.
    const personSightMm = 1800 / Number(cluster.world.threshold);
    camera.zoom(Math.max(camera.heightPx / (5 * personSightMm) / camera.pxPerMm, 1));
    byId("walk").textContent = "Log out";
  }

  #stopWalking() {
    // An avatar that can't be deleted now goes when its grace period ends.
    this.#walker?.client.logOut().catch(() => {});
    if (this.#pick.viewerId === this.#walker?.id) this.#choose({ viewerId: 0 });
    this.#walker = undefined;
    this.#dots.layers.delete("set");
    byId("walk").textContent = "Drop an avatar";
  }

  /** @param {import("./cluster.js").Server} server */
  async #fetchDots(server) {
    const [dots, { servers }] = [this.#dots, this.#cluster];
    // A crowd is all on one server, so each may have what the others leave, and at least its share.
    const others = dots.mirrored.filter((layer) => layer !== dots.layers.get(server.id));
    const left = others.reduce((left, layer) => left - layer.length, MAX_DOTS);
    const limit = Math.max(left, Math.floor(MAX_DOTS / servers.size));
    const query = Object.entries({ ...this.#camera.window(200), limit }).map((it) => it.join("="));
    const asked = server.pulse && this.#api.ask(server.origin, `dots?${query.join("&")}`);
    const answer = await asked?.then((response) => response.arrayBuffer()).catch(() => {});
    const isMember = servers.get(server.id) === server;
    if (answer && isMember) dots.load(server.id, server.colour, new Float64Array(answer));
    else dots.layers.delete(server.id);
    return isMember;
  }

  #writePanels() {
    const [cluster, pick] = [this.#cluster, this.#pick];
    cluster.review();
    byId("totals").replaceChildren(...panels.totals(cluster));
    byId("servers").replaceChildren(...panels.servers(cluster));
    byId("crowds").replaceChildren(...panels.crowds(cluster));
    byId("slow-steps").replaceChildren(...panels.slowSteps(cluster));
    byId("events").replaceChildren(...panels.events(cluster));
    byId("object").replaceChildren(...panels.object(pick, cluster));
    byId("why").replaceChildren(...panels.why(pick, cluster));
    byId("walker").replaceChildren(...panels.walker(this.#walker, cluster));

    const layers = this.#dots.mirrored;
    const shown = layers.reduce((sum, layer) => sum + layer.length, 0);
    const offered = layers.reduce((sum, layer) => sum + layer.offered, 0);
    const share = shown < offered ? `the largest ${count(shown)} of ` : "";
    byId("shown").textContent = `${share}${count(offered)} dots`;
  }

  /** @param {number} now @param {number} before */
  #draw(now, before) {
    const [walker, camera, dots] = [this.#walker, this.#camera, this.#dots];
    if (walker?.step(now - before, camera)) camera.centre(walker.place);
    if (walker?.hasNews) dots.load("set", "#ffffff", walker.rows());
    dots.draw(camera, now);
    this.#overlay.drawLand(this.#cluster, now);
    this.#overlay.drawPick(this.#pick, (id) =>
      id === walker?.id ? walker.place : dots.placeOf(id, now),
    );
    if (walker) this.#overlay.drawWalker(walker, now);
    requestAnimationFrame((next) => this.#draw(next, now));
  }
}

/** @param {string} id */
function penOf(id) {
  const canvas = /** @type {HTMLCanvasElement} */ (document.getElementById(id));
  return /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
}

/** @param {string} pasted */
async function enter(pasted) {
  try {
    const token = tokenIn(pasted);
    sessionStorage.setItem("token", token);
    const api = new Api(token);
    const pulse = await (await api.ask(location.origin, "pulse")).json();
    [byId("gate").hidden, byId("app").hidden] = [true, false];
    new Inspector(api, pulse);
  } catch (error) {
    [byId("gate").hidden, byId("app").hidden] = [false, true];
    byId("refusal").textContent = pasted
      ? `Not opened: ${/** @type {Error} */ (error).message}.`
      : "";
  }
}

byId("gate").onsubmit = (event) => {
  event.preventDefault();
  enter(byId("token").value);
};
// A new demo has a new token, at the same address.
addEventListener("hashchange", () => location.reload());

// A fragment is never sent to a server. It is taken out of the address, lest that be shared.
const token = location.hash.slice(1) || sessionStorage.getItem("token");
history.replaceState(null, "", location.pathname);
enter(token ?? "");
