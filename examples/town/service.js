// The town's service: it builds the town, drives the trams, keeps the shop, opens the door, and decides who sees
// the garden. It is an ordinary client, which watches the garden through a camera.
//
// A real world would run this on a machine of its own. Here worker.js runs it in the browser.

import { Client } from "../../sdk/typescript/bundle/meridian.js";
import { DEED, honourDeed, keepShop } from "./shop.js";
import { DOORWAY, GARDEN, GARDEN_LAYER, IS_OPEN, NAME, SHOP, START, TRACK } from "./town.js";
import { distance, inMetres, isInGarden, toBytes, toPlace, toRotation } from "./town.js";

const [CAMERA, DOOR] = [8_000_000, 8_000_001];
const TRAMS = [8_000_002, 8_000_003, 8_000_004];
const FIRST_SCENERY = 8_000_100;
const LAP_MS = 30_000;
const STANDSTILL_MS = 2000;

/** Serves the town. While another service has logged in with the same camera, it stands by. */
export async function serve(servers) {
  for (;;) {
    await work(servers).catch((error) => {
      if ((error.reason ?? error.refusal) !== "SUPERSEDED") throw error;
    });
    await standBy(servers);
  }
}

/** Waits until the trams stand still, which shows that the other service has gone. */
async function standBy(servers) {
  const client = new Client({ servers });
  // The next read reports it.
  client.on("error", () => {});
  await client.connect();
  const unlessRefused = (error) => (error.refusal ? undefined : Promise.reject(error));
  const look = async () => (await client.read(TRAMS[0]).catch(unlessRefused))?.version;
  let [before, now] = [undefined, await look()];
  do {
    await new Promise((resolve) => setTimeout(resolve, STANDSTILL_MS));
    [before, now] = [now, await look()];
  } while (now !== before);
  await client.close();
}

/** Serves until its session ends. */
async function work(servers) {
  const camera = { id: CAMERA, place: toPlace(GARDEN), layers: [GARDEN_LAYER] };
  const client = new Client({ servers, camera });
  const ended = new Promise((resolve) => client.on("error", resolve));
  await client.connect();
  await build(client);
  await honourDeed(client);
  client.answerCalls(async (call) => toBytes(await keepShop(client, call)));

  const guests = new Set();
  const timer = setInterval(() => {
    const players = [...client.objects.values()].filter((it) => it.properties.has(NAME));
    for (const [tram, id] of TRAMS.entries()) drive(client, id, tram / TRAMS.length);
    tendDoor(client, players);
    tendGarden(client, players, guests);
    revealStrays(client);
  }, 100);

  const error = await ended;
  clearInterval(timer);
  throw error;
}

/** A tram's place follows from the clock, so it goes on smoothly when another service takes over. */
function drive(client, id, lead) {
  const angle = ((Date.now() % LAP_MS) / LAP_MS + lead) * 2 * Math.PI;
  const [x, y] = [Math.cos(angle), Math.sin(angle)].map((part) => part * TRACK.radius);
  const place = toPlace({ x: TRACK.x + x, y: TRACK.y + y });
  client.moveLatest(id, place, toRotation(angle + Math.PI / 2)).catch(console.warn);
}

function tendDoor(client, players) {
  const isCalled = players.some(({ id }) => distance(whereIs(client, id), DOORWAY) < 4);
  const door = client.objects.get(DOOR);
  if (!door || door.properties.has(IS_OPEN) === isCalled) return;
  const properties = { [IS_OPEN]: isCalled ? Uint8Array.of(1) : null };
  client.update(DOOR, { properties }).catch(console.warn);
}

/** A guest sees the garden's layer, and is put on it, so that nobody outside sees the guest. */
function tendGarden(client, players, guests) {
  const isInside = (id) => client.objects.has(id) && isInGarden(whereIs(client, id));
  for (const { id, layer } of players) {
    // A service that takes over finds the last one's guests by their layer.
    if (isInside(id) || layer === GARDEN_LAYER) guests.add(id);
    if (!isInside(id) || layer === GARDEN_LAYER) continue;
    client.grantLayer(id, GARDEN_LAYER).catch(console.warn);
    client.update(id, { layer: GARDEN_LAYER }).catch(console.warn);
  }
  for (const id of guests) {
    if (isInside(id)) continue;
    guests.delete(id);
    client.withdrawLayer(id, GARDEN_LAYER).catch(console.warn);
    client.update(id, { layer: 0 }).catch(console.warn);
  }
}

/** A cup that a guest puts over the wall keeps the garden's layer, and only a service may change that. */
function revealStrays(client) {
  for (const { id, layer, parent, isAvatar, version } of client.objects.values()) {
    if (layer !== GARDEN_LAYER || parent || isAvatar || isInGarden(whereIs(client, id))) continue;
    client.update(id, { layer: 0 }, { expectedVersion: version }).catch(console.warn);
  }
}

function whereIs(client, id) {
  return inMetres(client.worldPoseOf(id));
}

/** Creates whatever isn't there yet. The world keeps it, whoever serves next. */
function build(client) {
  let nextId = FIRST_SCENERY;
  const made = [];
  const add = (kind, size, spot, more) => {
    const pose = { place: toPlace(spot), sizeMm: size * 1000, rotation: toRotation(spot.yaw ?? 0) };
    made.push(client.create({ id: more?.id ?? nextId++, data: toBytes(kind), ...pose, ...more }));
  };

  for (const id of TRAMS) add("tram", 7, TRACK, { id });
  add("fountain", 9, TRACK);
  for (let y = START.y + 6; y < START.y + 130; y += 5) {
    if (distance({ x: START.x, y }, TRACK) < TRACK.radius + 5) continue;
    for (const x of [START.x - 2.6, START.x + 2.6]) {
      add("table", 1.6, { x, y });
      add("cup", 0.3, { x, y, z: 0.8 }, { isClaimable: true });
    }
  }
  for (let tree = 0; tree < 150; tree++) {
    const [angle, away] = [tree * 2.4, 50 + tree * 1.3];
    const spot = { x: TRACK.x + away * Math.cos(angle), y: TRACK.y + away * Math.sin(angle) };
    const isInTheWay = Math.abs(spot.x - START.x) < 12 || distance(spot, GARDEN) < 20;
    if (!isInTheWay) add("tree", 5 + (tree % 4), { ...spot, yaw: tree });
  }
  for (let tower = 0; tower < 36; tower++) {
    const spot = { x: 20 + ((tower * 379) % 980), y: 620 + ((tower * 163) % 380) };
    add("tower", 60 + ((tower * 47) % 130), spot);
  }

  const { x, y, reach } = GARDEN;
  for (const along of [-4, 0, 4]) {
    add("wall", 4, { x: x - reach, y: y + along, yaw: Math.PI / 2 });
    add("wall", 4, { x: x + reach, y: y + along, yaw: Math.PI / 2 });
    add("wall", 4, { x: x + along, y: y + reach });
    if (along !== 0) add("wall", 4, { x: x + along, y: y - reach });
    add("statue", 2, { x: x + along * 0.7, y: y + 4, yaw: 0.8 }, { layer: GARDEN_LAYER });
  }
  add("door", 4, DOORWAY, { id: DOOR });
  add("shop", 3, SHOP);
  add("deed", 0.001, { ...SHOP, z: 100 }, { id: DEED });

  const unlessThere = (error) => error.refusal === "DUPLICATE_ID" || Promise.reject(error);
  return Promise.all(made.map((creation) => creation.catch(unlessThere)));
}
