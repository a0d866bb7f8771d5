// Rotations between two others, for drawing.

import type { Rotation } from "./world.js";

const TURN = 65_536;
const HALF_RADIANS = Math.PI / TURN;

type Quaternion = readonly [w: number, x: number, y: number, z: number];

/** The rotation that is `part` of the shortest way from a yaw, a pitch and a roll to `to`. */
export function turned(
  yaw: number,
  pitch: number,
  roll: number,
  to: Rotation,
  part: number,
): Rotation {
  if (Number(yaw !== to.yaw) + Number(pitch !== to.pitch) + Number(roll !== to.roll) <= 1) {
    const turn = (from: number, end: number) =>
      from + (wrap(end - from + TURN / 2) - TURN / 2) * part;
    return rotation(turn(yaw, to.yaw), turn(pitch, to.pitch), turn(roll, to.roll));
  }
  // Nearby attitudes can have very different angles, as when a nose passes the vertical.
  const [a, b] = [quaternion(yaw, pitch, roll), quaternion(to.yaw, to.pitch, to.roll)];
  const sign = a[0] * b[0] + a[1] * b[1] + a[2] * b[2] + a[3] * b[3] < 0 ? -1 : 1;
  const mix = (at: 0 | 1 | 2 | 3) => a[at] + (sign * b[at] - a[at]) * part;
  return angles([mix(0), mix(1), mix(2), mix(3)]);
}

function quaternion(yaw: number, pitch: number, roll: number): Quaternion {
  const [sinYaw, cosYaw] = [Math.sin(yaw * HALF_RADIANS), Math.cos(yaw * HALF_RADIANS)];
  // A right-handed turn about the left axis would lower the nose.
  const [sinDip, cosDip] = [-Math.sin(pitch * HALF_RADIANS), Math.cos(pitch * HALF_RADIANS)];
  const [sinRoll, cosRoll] = [Math.sin(roll * HALF_RADIANS), Math.cos(roll * HALF_RADIANS)];
  return [
    cosYaw * cosDip * cosRoll + sinYaw * sinDip * sinRoll,
    cosYaw * cosDip * sinRoll - sinYaw * sinDip * cosRoll,
    cosYaw * sinDip * cosRoll + sinYaw * cosDip * sinRoll,
    sinYaw * cosDip * cosRoll - cosYaw * sinDip * sinRoll,
  ];
}

/** By way of half the sum and half the difference of yaw and roll, which holds at the vertical too. */
function angles([w, x, y, z]: Quaternion): Rotation {
  const sum = Math.atan2(z + x, w - y) / HALF_RADIANS;
  const difference = Math.atan2(z - x, w + y) / HALF_RADIANS;
  const fromUp = Math.atan2(Math.hypot(z - x, w + y), Math.hypot(z + x, w - y)) / HALF_RADIANS;
  return rotation((sum + difference) / 2, TURN / 4 - fromUp, (sum - difference) / 2);
}

function rotation(yaw: number, pitch: number, roll: number): Rotation {
  // As a literal it would share its shape with every object's rotation, and V8 would then allocate
  // all those whole numbers apart, as it must these fractions.
  const made: Partial<Record<keyof Rotation, number>> = {};
  made.yaw = wrap(yaw);
  made.pitch = wrap(pitch);
  made.roll = wrap(roll);
  return made as Rotation;
}

function wrap(angle: number): number {
  // The remainder of a fraction is many times slower than this.
  return angle - Math.floor(angle / TURN) * TURN;
}
