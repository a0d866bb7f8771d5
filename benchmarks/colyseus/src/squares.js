// Colyseus scales by rooms, so the land is cut into squares with a room for each.

/** A room serves viewers this far beyond its square, so that they have time to join the next. */
export const MARGIN_MM = 16_000;

export function squaresOf(world, sideMm) {
  const squares = [];
  for (let y = 0; y < world.rows * world.regionSideMm; y += sideMm) {
    for (let x = 0; x < world.columns * world.regionSideMm; x += sideMm) {
      squares.push({ x, y, sideMm });
    }
  }
  return squares;
}

/** How far outside the square a place is, along the worse axis. */
export function gapMm(square, { x, y }) {
  const lastMm = square.sideMm - 1;
  return Math.max(0, square.x - x, x - square.x - lastMm, square.y - y, y - square.y - lastMm);
}
