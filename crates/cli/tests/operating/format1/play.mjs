// Writes the world in this folder. It prints each id that it leaves deleted, with its last version.
const [sdk, service, player] = process.argv.slice(2);
const { Client } = await import(sdk);
const servers = ["wss://127.0.0.1:17400"];
const at = (region, x) => ({ x: (region % 2) * 100_000 + x, y: (region & 2) * 50_000, z: 0 });
const connect = async (options) => {
  const client = new Client({ servers, token: service, ...options });
  await client.connect();
  return client;
};
const ids = Array.from({ length: 30 }, (_, index) => index + 1);
const create = (id) => one.create({ id, place: at(id, id), sizeMm: 500, data: Uint8Array.of(id) });
const [one, two] = [await connect(), await connect()];
const avatar = (id) => ({ id, place: at(id, 0), sizeMm: 1800 });
const walker = await connect({ token: player, avatar: avatar(101) });
await connect({ avatar: avatar(102) });
await (await connect({ avatar: avatar(103) })).logOut();
const deleted = new Map([[103, 2]]);

await Promise.all(ids.map(create));
for (let round = 0; round < 45; round++) {
  // Some of these are refused: for their version, for an id that is not in use, or for their speed.
  const moves = ids.map((id) => one.update(id, { place: at(id + round, round) }));
  const rivals = [1, 2, 3].map((id) => two.update(id, { place: at(round * id, 7), sizeMm: 600 }));
  const guess = two.update(4, { sizeMm: 700 + round }, { expectedVersion: round });
  const step = walker.update(101, { place: at(round % 7 === 0 ? 2 : 1, round) });
  await Promise.allSettled([...moves, ...rivals, guess, step, two.delete(200 + round)]);
  const id = 10 + ((round * 7) % 16);
  if (deleted.delete(id)) await create(id);
  else deleted.set(id, await one.delete(id));
}
for (const [id, version] of deleted) console.log(id, version);
process.exit();
