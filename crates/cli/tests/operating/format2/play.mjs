// Writes the world in this folder. It prints each id that it leaves deleted, with its last version.
const [sdk, service] = process.argv.slice(2);
const { Client } = await import(sdk);
const game = new Client({ servers: ["wss://127.0.0.1:17400"], token: service });
await game.connect();
const at = (region, x) => ({ x: (region % 2) * 100_000 + x, y: (region & 2) * 50_000, z: 0 });
const offset = (x) => ({ x, y: 100, z: 0 });
const cars = [1, 2, 3, 4];
const wheels = Array.from({ length: 16 }, (_, index) => index + 10);

for (const id of cars) await game.create({ id, place: at(id, id), sizeMm: 4000, layer: id === 4 ? 7 : 0 });
for (const id of wheels) {
  await game.create({ id, parent: cars[id % 4], offset: offset(id), sizeMm: 500, layer: id % 3 ? 0 : 8 });
}
for (let round = 0; round < 30; round++) {
  // Wheels go from car to car over the borders, and some of that is refused.
  const moves = cars.map((id) => game.update(id, { place: at(id + round, round + 1000) }));
  const swap = game.update(wheels[round % 16], { parent: cars[round % 4], offset: offset(round) });
  const cycle = game.update(cars[round % 4], { parent: wheels[(round * 5) % 16] });
  await Promise.allSettled([...moves, swap, cycle]);
  await game.update(cars[round % 4], { parent: null });
}
// In format 2 a part went back to its own private layer when it was detached. Now it would stay public.
await game.update(12, { parent: 1, offset: offset(0), layer: 8 });
await game.update(12, { parent: null });
console.log(2, await game.delete(2));
process.exit();
