// A round map of the player's set, with the player in the middle and facing up. Its scale is
// logarithmic, so that cups at 10 m and towers at 800 m both fit.

import { beside } from "./town.js";

const [NEAR_M, FAR_M] = [6, 1000];
const RINGS_M = [15, 90, 400];
const DOTS = { cup: "#ff5c4d", bot: "#6cc0ff", player: "#ffc93c", tower: "#fff", tram: "#ffc93c" };

/** How far from the middle so many metres are, as a part of the map's radius. And the reverse. */
const shrink = (m) => Math.log1p(m / NEAR_M) / Math.log1p(FAR_M / NEAR_M);
const grow = (part) => NEAR_M * Math.expm1(part * Math.log1p(FAR_M / NEAR_M));

export function drawMap(canvas, things, pose) {
  const [pen, radius] = [canvas.getContext("2d"), canvas.width / 2];
  pen.reset();
  pen.translate(radius, radius);
  const arc = (x, y, size, from = 0, to = 2 * Math.PI) => {
    pen.beginPath();
    pen.arc(x, y, size, from, to);
  };

  pen.fillStyle = "#ffffff1c";
  arc(0, 0, radius, -Math.PI / 2 - 0.75, -Math.PI / 2 + 0.75);
  pen.lineTo(0, 0);
  pen.fill();
  for (const thing of things) {
    const bearing = Math.atan2(thing.y - pose.y, thing.x - pose.x) - pose.yaw;
    const out = shrink(thing.away) * radius;
    pen.fillStyle = DOTS[thing.kind] ?? "#8fa89b";
    arc(-Math.sin(bearing) * out, -Math.cos(bearing) * out, thing.kind in DOTS ? 4 : 2.5);
    pen.fill();
  }
  Object.assign(pen, { strokeStyle: "#fff5", fillStyle: "#fff", lineWidth: 1.5 });
  Object.assign(pen, { font: "20px system-ui, sans-serif", textAlign: "center" });
  for (const m of RINGS_M) {
    arc(0, 0, shrink(m) * radius);
    pen.stroke();
    pen.fillText(`${m} m`, 0, shrink(m) * radius + 20);
  }
  pen.fill(new Path2D("M0 -11 L8 8 L0 4 L-8 8 Z"));
}

/** The spot on the land that was clicked. */
export function spotOf({ offsetX, offsetY, target }, pose) {
  const radius = target.clientWidth / 2;
  const [ahead, left] = [1 - offsetY / radius, 1 - offsetX / radius];
  const yaw = pose.yaw + Math.atan2(left, ahead);
  return beside({ ...pose, yaw }, { x: grow(Math.hypot(ahead, left)), y: 0 });
}
