// Writes a world, with ids from `base` on. It appends to deleted.txt each id that it leaves deleted, with
// its last version, and to control.txt each object that it leaves held, with its holder and term.
import { appendFileSync } from "node:fs";

const [sdk, port, first, service, adaToken, bobToken] = process.argv.slice(2);
const { Client } = await import(sdk);
const base = Number(first);
const connect = async (options) => {
  const client = new Client({ servers: [`wss://127.0.0.1:${port}`], token: service, ...options });
  await client.connect();
  return client;
};
const at = (region, x) => ({ x: (region % 2) * 100_000 + x, y: (region & 2) * 50_000, z: 0 });
const offset = (x) => ({ x, y: 100, z: 0 });
const range = (from, count) => Array.from({ length: count }, (_, index) => base + from + index);
const pause = () => new Promise((resolve) => setTimeout(resolve, 400));
const refused = (change) => change.then(() => process.exit(1), () => {});
const [cars, wheels] = [range(1, 4), range(10, 12)];
const [cup, ball, box, gem, room, tower, flag, gone] = range(30, 8);
const [ada, bob, banned] = range(101, 3);

const game = await connect();
const log = (id, token) => connect({ token, avatar: { id, place: at(0, 9000), sizeMm: 1800 } });
const [asAda, asBob] = [await log(ada, adaToken), await log(bob, bobToken)];
const make = (id, more) => game.create({ id, place: at(0, 9000), sizeMm: 2000, ...more });
const hang = (id, parent) => game.create({ id, parent, offset: offset(id % 100), sizeMm: 500 });
const remove = async (ids, options) => {
  const version = await game.delete(ids[0], options);
  for (const id of ids) appendFileSync("deleted.txt", `${id} ${version}\n`);
};

// What comes first ends up in snapshots.
for (const id of cars) await make(id, { place: at(id, id), layer: id % 4 ? 0 : 8 });
for (const id of wheels) await hang(id, cars[id % 4]);
await make(ball, { isClaimable: true, properties: { 0: Uint8Array.of(1), 63: Uint8Array.of(2) } });
await make(gone);
await remove([gone]);
await game.revokeLayer(banned, 7);
await game.revokeLayer(bob, 8);
await pause();
const ballTerm = await asAda.claim(ball);
for (let round = 0; round < 10; round++) {
  const data = new Uint8Array(round < 8 ? 1000 : 1).fill(round);
  const moves = cars.map((id) => game.update(id, { place: at(id + round, round + 1000), data }));
  const swap = game.update(wheels[round % 12], { parent: cars[round % 4], offset: offset(round) });
  const cycle = game.update(cars[round % 4], { parent: wheels[(round * 5) % 12] });
  await Promise.allSettled([...moves, swap, cycle]);
  await game.update(cars[round % 4], { parent: null });
}

// The rest stays in log entries, which must be replayed by the rules that judged them.
await asAda.update(ball, { place: at(0, 9500) }, { term: ballTerm });
await asAda.emit(ball, Uint8Array.of(7), { term: ballTerm });
await refused(asAda.update(ball, { sizeMm: 1 }, { term: ballTerm + 2 }));
await refused(asBob.claim(ball));
await make(tower, { place: at(3, 5) });
await hang(flag, tower);
await remove([tower, flag], { withChildren: true });
await make(box, { place: at(1, 5) });
await hang(gem, box);
await remove([box]);
await make(room, { layer: 7 });
await game.revokeLayer(banned, 9);
await game.grantLayer(ada, 7);
await pause();
await asAda.update(ada, { parent: room, offset: offset(0) });
await game.revokeLayer(ada, 7);
// In format 3 a rider at a great offset kept a holder from picking up what it rode on.
await make(cup);
const cupTerm = await game.setControl(cup, { holder: bob });
await pause();
await asAda.update(ada, { parent: cup, offset: { x: 500_000, y: 0, z: 0 } }).catch(() => {});
await asBob.update(cup, { parent: bob, offset: offset(500) }, { term: cupTerm }).catch(() => {});
appendFileSync("control.txt", `${ball} ${ada} ${ballTerm}\n${cup} ${bob} ${cupTerm}\n`);
await pause();
process.exit();
