// Where an attached object is in the world. docs/building/attachments.md specifies this arithmetic, which
// never exceeds 2^53, so that it agrees with the servers' to the millimetre.

import { MAX_HEIGHT_MM, type Place, type Pose, type Rotation, type World } from "./world.js";

const ONE = 2 ** 24;
const TURN = 65_536;
const MAX_DEPTH = 8;

type Vector = readonly [number, number, number];
/** By row. */
type Matrix = readonly [Vector, Vector, Vector];

export type Land = Pick<World, "columns" | "rows" | "regionSideMm">;
/** A pose that is relative to `parent`, if there is one. */
export type Hanging = Pose & { readonly parent?: number };

/**
 * An object's size, and its place and rotation in the world, unless `find` lacks it or an ancestor.
 * One that is carried off the `land` counts as being at its edge.
 */
export function worldPose(
  id: number,
  find: (id: number) => Hanging | undefined,
  land?: Land,
): Pose | undefined {
  const below: Hanging[] = [];
  let root = find(id);
  for (; root?.parent !== undefined && below.length < MAX_DEPTH; root = find(root.parent))
    below.unshift(root);
  if (!root || root.parent !== undefined) return undefined;
  const own = below.at(-1);
  if (!own) return root;

  let [origin, axes] = [vector(root.place), matrix(root.rotation)];
  for (const { place, rotation } of below) {
    const [x, y, z] = apply(axes, vector(place));
    origin = [origin[0] + x, origin[1] + y, origin[2] + z];
    axes = times(axes, matrix(rotation));
  }
  const [x, y, z] = origin;
  const place = land ? clamped({ x, y, z }, land) : { x, y, z };
  return { place, sizeMm: own.sizeMm, rotation: angles(axes) };
}

function clamped({ x, y, z }: Place, { columns, rows, regionSideMm }: Land): Place {
  const clamp = (mm: number, most: number) => Math.min(Math.max(mm, 0), most);
  return {
    x: clamp(x, columns * regionSideMm - 1),
    y: clamp(y, rows * regionSideMm - 1),
    z: clamp(z, MAX_HEIGHT_MM),
  };
}

function vector({ x, y, z }: Place): Vector {
  return [x, y, z];
}

function sinCos(angle: number): [number, number] {
  const radians = (angle / TURN) * 2 * Math.PI;
  return [Math.round(Math.sin(radians) * ONE), Math.round(Math.cos(radians) * ONE)];
}

function matrix({ yaw, pitch, roll }: Rotation): Matrix {
  const [[sinPitch, cosPitch], [sinRoll, cosRoll]] = [sinCos(pitch), sinCos(roll)];
  const pitched = times(yawMatrix(yaw), [
    [cosPitch, 0, -sinPitch],
    [0, ONE, 0],
    [sinPitch, 0, cosPitch],
  ]);
  return times(pitched, [
    [ONE, 0, 0],
    [0, cosRoll, -sinRoll],
    [0, sinRoll, cosRoll],
  ]);
}

function yawMatrix(yaw: number): Matrix {
  const [sin, cos] = sinCos(yaw);
  return [
    [cos, -sin, 0],
    [sin, cos, 0],
    [0, 0, ONE],
  ];
}

function apply(rows: Matrix, [x, y, z]: Vector): Vector {
  const dot = (row: Vector) => Math.floor((row[0] * x + row[1] * y + row[2] * z + ONE / 2) / ONE);
  return [dot(rows[0]), dot(rows[1]), dot(rows[2])];
}

function times(rows: Matrix, other: Matrix): Matrix {
  const columns = transposed(other);
  return [apply(columns, rows[0]), apply(columns, rows[1]), apply(columns, rows[2])];
}

function transposed([a, b, c]: Matrix): Matrix {
  return [
    [a[0], b[0], c[0]],
    [a[1], b[1], c[1]],
    [a[2], b[2], c[2]],
  ];
}

function angles(axes: Matrix): Rotation {
  const yaw = angle(axes[1][0], axes[0][0]);
  const rest = times(transposed(yawMatrix(yaw)), axes);
  return { yaw, pitch: angle(rest[2][0], rest[0][0]), roll: angle(-rest[1][2], rest[1][1]) };
}

/** The angle that points most nearly along (x, y). `atan2` only says where to look. */
function angle(y: number, x: number): number {
  if (x === 0 && y === 0) return 0;
  const near = Math.round((Math.atan2(y, x) / (2 * Math.PI)) * TURN);
  const error = (angle: number) => {
    const [sin, cos] = sinCos(angle);
    return Math.abs(y * cos - x * sin);
  };
  const candidates = [near - 1, near, near + 1].map((it) => it & 0xffff);
  return candidates.sort((a, b) => error(a) - error(b) || a - b)[0]!;
}
