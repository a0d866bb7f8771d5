// The inspector, as the binary serves it, in a real browser and against real servers.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Page } from "playwright-core";

import { Client } from "../src/node.js";
import { hiddenPanels, openPage } from "./browser.js";
import { MERIDIAN, oneConnectionTo, startCluster } from "./cluster.js";

const PATIENCE = { timeout: 180_000 };
const WHOLE_LAND = "west=0&south=0&east=1024000&north=1024000";
const [TOWER, CUP, ADA] = [1, 2, 3];

const at = (xM: number, yM: number) => ({ x: xM * 1000, y: yM * 1000, z: 0 });

function ask(admin: string, question: string, token?: string) {
  const headers: HeadersInit = token === undefined ? {} : { authorization: `Bearer ${token}` };
  return fetch(`${admin}/inspector/api/${question}`, { headers });
}

/** Waits until a panel says `text`. */
function says(page: Page, panel: string, text: string | RegExp) {
  return page.locator(`#${panel}`).filter({ hasText: text }).waitFor({ timeout: 60_000 });
}

/** Where a place is on the screen, while the whole land is in view. */
async function pixelOf(page: Page, xM: number, yM: number) {
  const { x, y, width, height } = (await page.locator("#overlay").boundingBox())!;
  const pxPerM = (0.88 * Math.min(width, height)) / 1024;
  return { x: x + width / 2 + (xM - 512) * pxPerM, y: y + height / 2 - (yM - 512) * pxPerM };
}

/** A tower, a cup in the very middle, and Ada, who is logged in 20 m from the cup. */
async function openTown(t: TestContext) {
  const cluster = await startCluster(t, 3);
  const avatar = { id: ADA, place: at(512, 492), sizeMm: 1800 };
  const ada = new Client({ servers: cluster.servers, avatar });
  ada.on("error", () => {});
  t.after(() => ada.close());
  await ada.connect();
  await ada.create({ id: TOWER, place: at(100, 850), sizeMm: 60_000 });
  await ada.create({ id: CUP, place: at(512, 512), sizeMm: 200 });
  const { page, errors } = await openPage(t);
  await page.goto(cluster.inspector);
  await says(page, "shown", /^3 dots/);
  return { cluster, ada, page, errors };
}

test("only an operator's token gets an answer", PATIENCE, async (t) => {
  const { admins, mint } = await startCluster(t, 1, "--tls");
  const open = await startCluster(t, 1);
  const cases = [
    [admins[0], undefined, 401],
    [admins[0], "nonsense", 401],
    [admins[0], open.inspector.split("#")[1], 401],
    [admins[0], mint("--hours", "0", "operator", "olga"), 401],
    [admins[0], mint("player", "ada", "--avatar", "1"), 403],
    [admins[0], mint("service", "weather"), 403],
    [admins[0], mint("operator", "olga"), 200],
    // Even where clients need no token.
    [open.admins[0], undefined, 401],
  ] as const;
  for (const question of ["pulse", `dots?${WHOLE_LAND}&limit=9`, "objects/1"]) {
    const answers = [];
    for (const [admin, token] of cases) answers.push((await ask(admin!, question, token)).status);
    assert.deepEqual(
      answers,
      cases.map(([, , status]) => status),
      question,
    );
  }

  const { page, errors } = await openPage(t);
  await page.goto(`${admins[0]}/inspector/#${mint("service", "weather")}`);
  await says(page, "refusal", "not an operator's");
  assert.ok(await page.locator("#app").isHidden());
  await page.fill("#token", mint("operator", "olga"));
  await page.keyboard.press("Enter");
  await says(page, "servers", "16 regions");

  // An operator has no avatar, so walking takes a player's token too.
  await page.click("#walk");
  await says(page, "events", /Your avatar: .*token/);
  await page.fill("#player", mint("player", "ada", "--avatar", "7"));
  await page.click("#walk");
  await says(page, "walker", /server-0In its set1 object/);
  assert.deepEqual(errors, []);
});

test("a pasted token is found in its wrapping, or refused in plain words", PATIENCE, async (t) => {
  const { admins, mint } = await startCluster(t, 1, "--tls");
  const { page, errors } = await openPage(t);
  const token = mint("operator", "olga");
  await page.goto(`${admins[0]}/inspector/`);
  await page.fill("#token", `${token.slice(0, 20)}…`);
  await page.keyboard.press("Enter");
  await says(page, "refusal", "copy the whole token again");
  await page.fill("#token", `Authorization: Bearer “${token.slice(0, 20)} ${token.slice(20)}”`);
  await page.keyboard.press("Enter");
  await says(page, "servers", "16 regions");

  await page.fill("#player", token.slice(0, -5));
  await page.click("#walk");
  await says(page, "events", /Your avatar: .*token/);
  assert.doesNotMatch((await page.textContent("#events"))!, /UNAUTHENTICATED/);
  await page.fill("#player", `"${mint("player", "ada", "--avatar", "7")}"`);
  await page.click("#walk");
  await says(page, "walker", /In its set1 object/);
  assert.deepEqual(errors, []);
});

test("a crowd is sent whole, or thinned to the limit with its tower", PATIENCE, async (t) => {
  const { servers, admins, inspector } = await startCluster(t, 1);
  const builder = new Client({ servers });
  t.after(() => builder.close());
  await builder.connect();
  // More than two slices of the mirror.
  const ids = Array.from({ length: 40_000 }, (_, n) => n + 1);
  const tower = 31_000;
  const object = (id: number) => ({
    id,
    place: at(id % 200, id / 200),
    sizeMm: id === tower ? 9000 : 300,
  });
  await Promise.all(ids.map((id) => builder.create(object(id))));

  async function dots(query: string) {
    const answer = await ask(admins[0]!, `dots?${query}`, inspector.split("#")[1]);
    const [offered, ...rows] = new Float64Array(await answer.arrayBuffer());
    return { offered, ids: rows.filter((_, n) => n % 3 === 0) };
  }
  while ((await dots(`${WHOLE_LAND}&limit=0`)).offered !== ids.length) await sleep(100, 0, t);
  assert.deepEqual((await dots(`${WHOLE_LAND}&limit=50000`)).ids, ids);
  assert.deepEqual(await dots(`${WHOLE_LAND}&limit=1`), { offered: ids.length, ids: [tower] });
  assert.deepEqual(
    (await dots("west=1000&east=2000&south=0&north=1500&limit=9")).ids,
    [1, 2, 201, 202],
  );
});

test("it draws an object, and says why a viewer does or doesn't see it", PATIENCE, async (t) => {
  const { cluster, ada, page, errors } = await openTown(t);
  const patch = async (xM: number, yM: number) =>
    page.screenshot({ clip: { ...(await pixelOf(page, xM, yM)), width: 2, height: 2 } });
  assert.notDeepEqual(await patch(100, 850), await patch(170, 850));

  const [tower, viewer] = [await pixelOf(page, 100, 850), await pixelOf(page, 512, 492)];
  await page.mouse.click(tower.x, tower.y);
  await says(page, "object", /server-\d, region 12Version1Place100.0, 850.0.*Seen within3 km/);
  await page.keyboard.down("Shift");
  await page.mouse.click(viewer.x, viewer.y);
  await page.keyboard.up("Shift");
  await says(page, "why", /^Visible60 m \/ 546 m = 0.11 > 0.02.*It is in the set of 2 objects/);

  await page.fill("#object-id", `${CUP}`);
  await page.keyboard.press("Enter");
  await says(page, "why", /^Not visible20 cm \/ 20 m.*inside its edges.*10 m outside its boundary/);
  await ada.update(CUP, { sizeMm: 500 });
  await says(page, "why", /^Visible50 cm \/ 20 m.*It is in the set of 3 objects/);
  await says(page, "object", /Version2.*Edges8,/);

  // From 487 m to 537 m each way, its boundary lies in cells 7 and 8, which are 65,536 mm wide.
  const token = cluster.inspector.split("#")[1];
  const answers = cluster.admins.map(async (it) => (await ask(it, `objects/${CUP}`, token)).json());
  const { edges } = (await Promise.all(answers)).find(({ object }) => object?.version === 2).object;
  const [low, middle, high] = [7 * 65_536, 8 * 65_536, 9 * 65_536 - 1];
  assert.deepEqual(edges[0], { level: 0, line: { min: [low, low], max: [low, middle - 1] } });
  assert.deepEqual(edges[7], { level: 0, line: { min: [middle, high], max: [high, high] } });
  assert.deepEqual(errors, []);
});

test(
  "it asks the server that runs a view, wherever the viewer is connected",
  PATIENCE,
  async (t) => {
    const { cluster, page, errors } = await openTown(t);
    const viewServer = await cluster.viewOf(ADA);
    const elsewhere = cluster.servers[(viewServer + 1) % 3]!;
    const avatar = { id: 4, place: at(512, 492), sizeMm: 1800 };
    const bob = new Client({ ...oneConnectionTo(elsewhere), avatar });
    t.after(() => bob.close());
    await bob.connect();

    for (const field of ["#viewer-id", "#object-id"]) {
      await page.fill(field, `${avatar.id}`);
      await page.keyboard.press("Enter");
    }
    await says(page, "object", `View onserver-${viewServer}`);
    await says(
      page,
      "why",
      new RegExp(`^Visible.*server-${viewServer} mirrors it.*set of 3 objects`),
    );
    await says(page, "totals", /servers2viewers/);
    assert.equal(bob.server, elsewhere);
    assert.deepEqual(errors, []);
  },
);

test("it shows a hidden object's layer and holder, and why it isn't seen", PATIENCE, async (t) => {
  const { cluster, page, errors } = await openTown(t);
  const avatar = { id: 4, place: at(512, 492), sizeMm: 1800, threshold: "0.08" };
  const bob = new Client({ servers: cluster.servers, avatar });
  t.after(() => bob.close());
  await bob.connect();
  await bob.create({ ...avatar, id: 5, threshold: undefined, layer: 7 });
  await bob.setControl(5, { holder: 4 });
  for (const [field, id] of Object.entries({ "#viewer-id": "4", "#object-id": "5" })) {
    await page.fill(field, id);
    await page.keyboard.press("Enter");
  }
  await says(page, "object", /Layer7ControlAvatar 4 since version 2/);
  await says(page, "why", /^Not visible.*> 0.08.*may not see its layer, 7/);
  await bob.grantLayer(4, 7);
  await says(page, "why", /^Visible.*may see its layer, 7/);
  assert.deepEqual(errors, []);
});

test("an avatar walks away from a cup, and still sees the tower", PATIENCE, async (t) => {
  const { page, errors } = await openTown(t);
  await page.click("#walk");
  await says(page, "walker", /4 objectsunder 50 cm1.*over 30 m1/);
  await page.keyboard.down("Shift");
  await page.keyboard.down("KeyD");
  await says(page, "walker", /2 objectsunder 50 cm0.*over 30 m1.*#2 left/);
  await page.click("#walk");
  await says(page, "totals", /servers1viewer/);
  assert.deepEqual(errors, []);
});

test("it shows the server that it came from failing and coming back", PATIENCE, async (t) => {
  const { cluster, page, errors } = await openTown(t);
  cluster.kill(cluster.servers[0]!, "SIGSTOP");
  await says(page, "servers", /server-0down0 regions/);
  await says(page, "events", /server-[12] took/);
  await says(page, "shown", /^3 dots/);
  cluster.kill(cluster.servers[0]!, "SIGCONT");
  await says(page, "servers", /server-0serving[1-9]\d* regions/);
  await says(page, "slow-steps", /server-0: its (front|host) was stalled for \d{3,} ms/);
  assert.deepEqual(errors, []);
});

test("it shows a booked crowd's team", PATIENCE, async (t) => {
  const { cluster, page, errors } = await openTown(t);
  await says(page, "crowds", "No region needs helpers.");
  const operator = ["--admin", cluster.admins[0]!, "--token", cluster.inspector.split("#")[1]!];
  execFileSync(MERIDIAN, ["book", "--at", "512000,492000", "--viewers", "20000", ...operator]);
  await says(page, "crowds", /^R61 viewer on 3 servers(server-\d[01], \d+% full){3}$/);
  assert.deepEqual(errors, []);
});

test("a small window hides no panel", PATIENCE, async (t) => {
  const { page } = await openTown(t);
  assert.deepEqual(await hiddenPanels(page, "aside, main, #totals"), []);
});

test("an id is read as people type it, or is refused in words", PATIENCE, async (t) => {
  const { page, errors } = await openTown(t);
  for (const field of ["#object-id", "#viewer-id"]) {
    const enter = async (typed: string) => {
      await page.fill(field, typed);
      await page.keyboard.press("Enter");
      const complaint = page
        .locator(field)
        .evaluate((it: HTMLInputElement) => it.validationMessage);
      return [await page.inputValue(field), /whole number/.test(await complaint)];
    };
    for (const typed of ["8,000,001", " 8 000 001 ", "8_000_001", "#8000001", "Avatar 8000001"])
      assert.deepEqual(await enter(typed), ["8000001", false]);
    for (const typed of [
      "8.5",
      "8.000",
      "8,00",
      "8e6",
      "-8",
      "0x8",
      "8k",
      "0",
      "cup",
      `${2 ** 53}`,
    ])
      assert.deepEqual(await enter(typed), [typed, true]);
    assert.deepEqual(await enter(""), ["", false]);
  }
  assert.deepEqual(errors, []);
});
