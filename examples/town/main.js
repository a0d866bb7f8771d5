// Starts the service and the player, reads the keys, and draws a picture for each screen refresh.

import { MeridianError } from "../../sdk/typescript/bundle/meridian.js";
import { Captions } from "./captions.js";
import { drawMap, spotOf } from "./map.js";
import { chooseId, Player } from "./player.js";
import { Scene } from "./scene.js";
import { DOORWAY, PLOT, SHOP, START, TRACK } from "./town.js";

const [WALK_M_S, RUN_M_S, TURN_RADIANS_S] = [5, 25, 2];
const DOUBLE_TAP_MS = 700;
const NORTH = Math.PI / 2;
/** Where the links in the list of things to try lead. */
const SIGHTS = {
  cups: { x: START.x + 1, y: START.y + 3, yaw: NORTH },
  tram: { x: START.x, y: TRACK.y - TRACK.radius - 3, yaw: NORTH },
  garden: { x: DOORWAY.x, y: DOORWAY.y - 8, yaw: NORTH },
  shop: { x: SHOP.x, y: SHOP.y - 5, yaw: NORTH },
  plot: { x: PLOT.x, y: PLOT.y - PLOT.reach - 1, yaw: NORTH },
  towers: { x: 600, y: 470, yaw: NORTH },
};

const element = (id) => document.getElementById(id);
const servers = (
  new URLSearchParams(location.search).get("servers") ?? "ws://127.0.0.1:7400"
).split(",");

export const player = new Player(servers, await chooseId());
const { client } = player;
const captions = new Captions(player);
const complain = (error) => captions.tellOf(error);
addEventListener("unhandledrejection", (event) => {
  // Anything else is a bug in this page, and belongs in the console.
  if (event.reason instanceof MeridianError) event.preventDefault();
  complain(event.reason);
});

const service = new Worker("worker.js", { type: "module" });
service.onerror = () =>
  captions.tell("This tab no longer runs the trams and the shop. Reload to start them again.");
service.postMessage(servers);

await client.connect();
// If this doesn't get through, the avatar goes when the world's grace period ends.
addEventListener("pagehide", () => player.leave());
setInterval(() => player.sendPose(), 100);

const scene = new Scene(element("view"), client.world);
const pressed = new Set();
let [pitch, choice] = [0, undefined];
const underWay = new Set();
let tappedAt = -Infinity;

/** One order leads to the next, which a double tap must not pay for. */
const mustWait = ({ isOrder }) => isOrder && performance.now() - tappedAt < DOUBLE_TAP_MS;

/** A second press would only be refused, until the first has its answer. */
async function act(chosen) {
  if (underWay.has(chosen.text)) return;
  underWay.add(chosen.text);
  const words = await chosen.act().catch(complain);
  if (words) captions.tell(words);
  underWay.delete(chosen.text);
  if (choice?.text === chosen.text) choice = undefined;
}

addEventListener("keydown", (event) => {
  if (event.target === element("chat")) return;
  pressed.add(event.code);
  if (event.code === "KeyE" && !event.repeat) {
    if (choice && !mustWait(choice)) act(choice);
    tappedAt = performance.now();
  }
  if (event.code.startsWith("Arrow")) event.preventDefault();
  if (event.code === "Enter" && event.target === document.body) element("chat").focus();
});
// Or Enter would follow the link again, and not open the chat.
for (const type of ["click", "auxclick"])
  addEventListener(type, ({ target }) => target.closest("a, button")?.blur());
addEventListener("keyup", ({ code }) => pressed.delete(code));
addEventListener("blur", () => pressed.clear());
element("chat").addEventListener("keydown", ({ key, target }) => {
  if (key !== "Enter" && key !== "Escape") return;
  if (key === "Enter" && target.value) player.say(target.value);
  target.value = "";
  target.blur();
});
element("view").addEventListener("pointermove", ({ buttons, movementX, movementY }) => {
  if (!buttons) return;
  player.pose.yaw -= movementX / 300;
  pitch = Math.min(Math.max(pitch - movementY / 300, -1.2), 1.2);
});
element("map").addEventListener("click", (event) => player.teleport(spotOf(event, player.pose)));
for (const button of document.querySelectorAll("[data-sight]")) {
  button.addEventListener("click", () => player.teleport(SIGHTS[button.dataset.sight]));
}
// Until now, a click or a line of chat would have been lost.
for (const panel of document.querySelectorAll("[inert]")) panel.inert = false;

function promptFor(choice) {
  if (!choice || mustWait(choice)) return "";
  return choice.isOrder && underWay.has(choice.text)
    ? "Waiting for an answer…"
    : `Press E to ${choice.text}`;
}

let drawnAt = performance.now();
requestAnimationFrame(function draw(now) {
  const seconds = Math.min(Math.max(now - drawnAt, 0) / 1000, 0.5);
  drawnAt = now;
  const held = (...codes) => Number(codes.some((code) => pressed.has(code)));
  const stride = seconds * (held("ShiftLeft", "ShiftRight") ? RUN_M_S : WALK_M_S);
  const ahead = held("KeyW", "ArrowUp") - held("KeyS", "ArrowDown");
  player.pose.yaw += seconds * TURN_RADIANS_S * (held("ArrowLeft") - held("ArrowRight"));

  const things = player.step(stride * ahead, stride * (held("KeyA") - held("KeyD")));
  scene.draw(things, player.pose, pitch);
  captions.draw(things, scene);
  drawMap(element("map"), things, player.pose);
  choice = player.choice(things);
  element("choice").textContent = promptFor(choice);
  requestAnimationFrame(draw);
});
