// The example world, as `meridian demo` serves it, in a real browser. A visitor uses only the keys
// and the mouse. A subscriber to the land around the start sees what the servers made of that.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { get } from "node:http";
import { createInterface } from "node:readline";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Page } from "playwright-core";

import { Client } from "../src/node.js";
import { hiddenPanels, openPage } from "./browser.js";
import { MERIDIAN } from "./cluster.js";

const PATIENCE = { timeout: 300_000 };
const [NAME, IS_OPEN, GARDEN_LAYER, DOOR] = [0, 1, 7, 8_000_001];
const [SERVICE_CAMERA, TRAM] = [8_000_000, 8_000_002];
const FIRST_IN_CROWD = 7_400_000;
const text = (bytes?: Uint8Array) => new TextDecoder().decode(bytes);

async function startDemo(t: TestContext) {
  const args = ["demo", "--port", "0", "--scale", "0.002"];
  const demo = spawn(MERIDIAN, args, { stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(demo, "exit");
  t.after(async () => {
    demo.kill("SIGINT");
    await exited;
  });
  const servers: { url: string; admin: string; pid: number }[] = [];
  for await (const line of createInterface(demo.stdout)) {
    const [, url, admin, pid] = line.match(/(ws:\S+) +admin (\S+) +pid (\d+)/) ?? [];
    if (url && admin) servers.push({ url, admin, pid: Number(pid) });
    const site = line.match(/http:[\d/.:]+$/)?.[0];
    if (!site) continue;
    demo.stdout.resume();
    return { servers, site };
  }
  throw new Error(`${MERIDIAN} demo ended before it was ready`);
}

function says(page: Page, id: string, words: string | RegExp) {
  return page.locator(`#${id}`).filter({ hasText: words }).waitFor({ timeout: 120_000 });
}

function isRunning(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}

test("a visitor does all that the town offers", PATIENCE, async (t) => {
  const { servers, site } = await startDemo(t);
  // Chromium draws without a graphics card here, so it is given few pixels.
  const { page, errors } = await openPage(t, { deviceScaleFactor: 0.25 });
  const area = { minX: 200_000, minY: 150_000, maxX: 270_000, maxY: 270_000 };
  const urls = servers.map(({ url }) => url);
  const world = new Client({ servers: urls, subscription: { id: 6_000_000, area } });
  t.after(() => world.close());
  await world.connect();
  const all = () => [...world.objects.values()];
  const until = async (holds: () => unknown) => {
    while (!(await holds())) await sleep(50, 0, t);
  };
  const goTo = (sight: string) => page.getByRole("button", { name: sight }).click();
  const pressE = async (choice: string) => {
    await says(page, "choice", choice);
    await page.keyboard.press("e");
  };

  await page.goto(site);
  await until(() => all().some((it) => it.properties.has(NAME)));
  const { id, properties } = all().find((it) => it.properties.has(NAME))!;
  const [name, me] = [text(properties.get(NAME)), () => world.read(id)];
  const cupInHand = () => all().find((it) => it.parent === id && text(it.data) === "cup");

  await t.test("towers are seen from afar, and cups from near", async () => {
    await says(page, "labels", /tower.*seen within [\d.]+\skm/);
    await says(page, "why", /A cup appeared, because it is within 15\sm/);
  });

  await t.test("a cup is picked up, teleported with, and put down", async () => {
    await goTo("a cup");
    await pressE("pick up the cup");
    await until(cupInHand);
    const cup = cupInHand()!.id;
    await page.locator("#map").click({ position: { x: 100, y: 2 } });
    await until(async () => (await me()).place.y > 900_000);
    await pressE("put the cup down");
    await until(async () => (await world.read(cup)).control?.holder === undefined);
    const { parent, place } = await world.read(cup);
    assert.ok(parent === undefined && place.y > 900_000);
  });

  await t.test("a tram carries its rider over a border", async () => {
    await goTo("a tram");
    // A tram that was in reach may be out of it by the time that the key goes down.
    do {
      await pressE("board the tram");
      await page.evaluate(() => new Promise(requestAnimationFrame));
    } while (!(await page.textContent("#choice"))!.includes("step off"));
    await until(async () => (await me()).parent);
    const { version } = await me();
    await says(page, "place", /region [145]$/);
    assert.equal((await me()).version, version);
    await pressE("step off");
    await until(async () => !(await me()).parent);
  });

  const [other] = await Promise.all([page.waitForEvent("popup"), page.click("text=a second tab")]);
  other.on("pageerror", (error) => errors.push(error));

  await t.test("Enter opens the chat after a click on a link", async () => {
    await page.keyboard.press("Enter");
    assert.equal(await page.evaluate(() => document.activeElement?.id), "chat");
    await page.keyboard.press("Escape");
  });

  await t.test("a second tab is a second player, who hears the first", async () => {
    await goTo("a cup");
    await says(other, "labels", name);
    await page.keyboard.press("Enter");
    await page.keyboard.type("hello");
    await page.keyboard.press("Enter");
    await says(other, "lines", `${name}: hello`);
  });

  await t.test("the door opens, and the garden hides its guest", async () => {
    await goTo("the private garden");
    await until(async () => (await me()).place.x === 238_000);
    assert.ok(!world.objects.get(DOOR)!.properties.has(IS_OPEN));
    await page.keyboard.down("w");
    await until(() => world.objects.get(DOOR)!.properties.has(IS_OPEN));
    await until(async () => (await me()).layer === GARDEN_LAYER);
    await page.keyboard.up("w");
    await says(page, "why", "granted you a private layer");
    await until(async () => !(await other.textContent("#labels"))!.includes(name));
    await goTo("a cup");
    await says(other, "labels", name);
    assert.deepEqual((await me()).settings?.layers ?? [], []);
  });

  await t.test(
    "the shop hands out a hat, and lets a plot on which only its tenant builds",
    async () => {
      await other.getByRole("button", { name: "the shop" }).click();
      for (const [choice, words] of [
        ["get a hat", "You wear a hat"],
        ["rent the plot", "The brown plot is yours"],
      ] as const) {
        await says(other, "choice", choice);
        await other.keyboard.press("e");
        await says(other, "why", words);
      }
      await until(() => all().some((it) => text(it.outfit?.get(0)?.data) === "hat"));
      await says(other, "purse", /^20 gold/);
      const cup = { id: 6_000_001, sizeMm: 300, data: new TextEncoder().encode("cup") };
      await world.create({ ...cup, place: (await me()).place, isClaimable: true });
      await pressE("pick up the cup");
      await until(cupInHand);
      await goTo("the plot");
      await pressE("put the cup down");
      await says(page, "why", /parcel/);
      assert.ok(cupInHand());
      await goTo("a cup");
      await pressE("put the cup down");
      await until(() => !cupInHand());
    },
  );

  const rent = async (visitor: Page) => {
    await visitor.getByRole("button", { name: "the shop" }).click();
    await says(visitor, "choice", /hat|rent/);
    const hadHat = (await visitor.textContent("#choice"))!.includes("rent");
    if (!hadHat) await visitor.keyboard.press("e");
    await says(visitor, "choice", "rent the plot");
    await visitor.keyboard.press("e");
    await says(visitor, "why", "plot");
    return { hadHat, answer: (await visitor.textContent("#why"))! };
  };

  await t.test("a reload keeps the hat and the plot", async () => {
    await other.reload();
    assert.deepEqual(await rent(other), {
      hadHat: true,
      answer: "The brown plot is yours already.",
    });
    await says(other, "purse", /^20 gold/);
  });

  await t.test("a second renter is told who has the plot", async () => {
    assert.match((await rent(page)).answer, /has the plot/);
    await says(page, "purse", /^70 gold/);
  });

  await t.test("one player sells the other a gem", async () => {
    for (const it of [page, other]) await it.getByRole("button", { name: "the towers" }).click();
    await pressE("a gem for 15 gold");
    await says(other, "choice", `buy ${name}'s gem for 15 gold`);
    await other.keyboard.press("e");
    await says(other, "purse", "5 gold, 4 gems");
    await says(page, "purse", "85 gold, 2 gems");
  });

  await t.test("a double E claims a cup once", async () => {
    await goTo("a cup");
    await says(page, "choice", "pick up the cup");
    const claims =
      await page.evaluate(`import("/examples/town/main.js").then(({ player: { client } }) => {
      let claims = 0;
      const claim = client.claim.bind(client);
      client.claim = (id) => ++claims && claim(id);
      for (const press of [1, 2]) dispatchEvent(new KeyboardEvent("keydown", { code: "KeyE" }));
      return claims;
    })`);
    assert.equal(claims, 1);
    await until(cupInHand);
  });

  await t.test("a small window hides no panel", async () => {
    assert.deepEqual(await hiddenPanels(page, ".panel"), []);
  });

  await t.test("neither a server nor another site can press the demo's buttons", async () => {
    const post = async (url: string, headers = {}) =>
      (await fetch(url, { method: "POST", headers })).status;
    for (const { admin } of servers) assert.equal(await post(`${admin}/demo/kill/0`), 404);
    assert.equal(await post(`${site}/demo/kill/0`, { origin: "http://example.com" }), 403);
    const asking = get(`${site}/demo/report`, { headers: { host: "example.com" } });
    assert.equal((await once(asking, "response"))[0].resume().statusCode, 403);
  });

  await t.test("a crowd comes while a killed server is down", async () => {
    await other.click("#kill");
    await until(() => servers.filter(({ pid }) => !isRunning(pid)).length === 1);
    await says(other, "servers", "is dead");
    await says(other, "servers", "serves you");
    await other.click("#crowd");
    await until(() =>
      all().some((it) => it.isAvatar && it.id >= FIRST_IN_CROWD && it.id < FIRST_IN_CROWD + 100),
    );
  });

  await t.test("the inspector is one click away", async () => {
    const [inspector] = await Promise.all([other.waitForEvent("popup"), other.click("#inspector")]);
    await says(inspector, "shown", /dots/);
    await inspector.close();
  });

  await t.test("the second tab takes the service over", async () => {
    await page.close();
    await sleep(1000, 0, t);
    const tram = all().find((it) => text(it.data) === "tram")!;
    await until(async () => (await world.read(tram.id)).version > tram.version + 10);
  });

  await t.test("the killed server comes back", async () => {
    await other.locator("#kill:enabled").waitFor({ timeout: 120_000 });
    assert.doesNotMatch((await other.textContent("#servers"))!, /is dead/);
  });
  assert.deepEqual(errors, []);
});

test("no control can be used before the page listens to it", PATIENCE, async (t) => {
  const { site } = await startDemo(t);
  const { page } = await openPage(t, { deviceScaleFactor: 0.25 });
  await page.addInitScript("WebSocket.prototype.send = () => {}");
  await page.goto(site);
  const usable = await page.evaluate(() =>
    [...document.querySelectorAll("a, button, input, #map")]
      .filter((it) => !it.closest("[inert], [hidden], :disabled"))
      .map((it) => it.outerHTML),
  );
  assert.deepEqual(usable, []);
});

/** A visitor stands by a cup, so far from the start that a login there doesn't see it. */
async function reachForCup(t: TestContext) {
  const { servers, site } = await startDemo(t);
  const urls = servers.map(({ url }) => url);
  const world = new Client({ servers: urls });
  t.after(() => world.close());
  await world.connect();
  const { page, errors } = await openPage(t, { deviceScaleFactor: 0.25 });
  await page.goto(site);
  await says(page, "labels", /tower/);
  await page.getByRole("button", { name: "the towers" }).click();
  const [id, place] = [6_000_001, { x: 600_000, y: 471_000, z: 0 }];
  const data = new TextEncoder().encode("cup");
  await world.create({ id, place, data, sizeMm: 300, isClaimable: true });
  await says(page, "choice", "pick up the cup");
  return { page, errors, world, urls, cup: () => world.read(id) };
}

test("a reload leaves a held cup on the ground, free for all", PATIENCE, async (t) => {
  const { page, errors, cup } = await reachForCup(t);
  await page.keyboard.press("e");
  while (!(await cup()).parent) await sleep(50, 0, t);

  await page.reload();
  while ((await cup()).parent) await sleep(50, 0, t);
  assert.equal((await cup()).place.z, 0);
  while ((await cup()).control?.holder) await sleep(50, 0, t);
  assert.deepEqual(errors, []);
});

test("reloads free a cup whose claim was unanswered, from afar", PATIENCE, async (t) => {
  const { page, errors, cup } = await reachForCup(t);
  await page.evaluate(`import("/examples/town/main.js").then(({ player: { client } }) => {
    const claim = client.claim.bind(client);
    client.claim = (id) => claim(id).then(() => new Promise(() => {}));
  })`);
  await page.keyboard.press("e");
  while (!(await cup()).control?.holder) await sleep(50, 0, t);
  await page.evaluate(
    `import("/examples/town/main.js").then(({ player }) => player.teleport({ x: 100, y: 900 }))`,
  );

  // The first reload's page never gets as far as a connection.
  await page.addInitScript(`if (!sessionStorage.hasStalled) {
    sessionStorage.hasStalled = true;
    WebSocket.prototype.send = () => {};
    window.stalled = new Promise((resolve) => {
      window.WebSocket = new Proxy(WebSocket, { construct: (it, all) => (resolve(), new it(...all)) });
    });
  }`);
  await page.reload();
  await page.evaluate("window.stalled");
  await page.reload();
  while ((await cup()).control?.holder) await sleep(50, 0, t);
  assert.deepEqual(errors, []);
});

test("the service passes to a second browser and back, with no complaint", PATIENCE, async (t) => {
  const { servers, site } = await startDemo(t);
  const world = new Client({ servers: servers.map(({ url }) => url) });
  t.after(() => world.close());
  await world.connect();
  const versionOf = (id: number) =>
    world.read(id).then(
      ({ version }) => version,
      () => 0,
    );
  const untilChanged = async (id: number, times: number) => {
    const version = await versionOf(id);
    while ((await versionOf(id)) < version + times) await sleep(50, 0, t);
  };
  const first = await openPage(t, { deviceScaleFactor: 0.25 });
  await first.page.goto(site);
  await untilChanged(TRAM, 10);

  const second = await openPage(t, { deviceScaleFactor: 0.25 });
  await Promise.all([untilChanged(SERVICE_CAMERA, 1), second.page.goto(site)]);
  await untilChanged(TRAM, 10);
  assert.doesNotMatch((await first.page.textContent("#why"))!, /stopped/);

  await second.page.close();
  await sleep(1000, 0, t);
  await untilChanged(TRAM, 10);
  assert.deepEqual([...first.errors, ...second.errors], []);
});

test("the town copes with hasty players, reloads and a dying service", PATIENCE, async (t) => {
  const { page, errors, cup, world, urls } = await reachForCup(t);
  const withPlayer = (code: string) =>
    page.evaluate(`import("/examples/town/main.js").then(async ({ player }) => { ${code} })`);
  const until = async (holds: () => Promise<unknown>) => {
    while (!(await holds())) await sleep(50, 0, t);
  };
  const pressE = async (choice: string) => {
    await says(page, "choice", choice);
    await page.keyboard.press("e");
  };
  const id = Number(await withPlayer("return player.id"));
  const tenants = async () => (await world.scan(1)).parcels.flatMap((it) => it.accounts);
  const logInNeighbour = async () => {
    const token = JSON.stringify({ sub: "6000077", role: "player", avatar: 6000077 });
    const avatar = { id: 6000077, place: { x: 9000, y: 9000, z: 0 }, sizeMm: 1800 };
    const client = new Client({ servers: urls, token, avatar });
    t.after(() => client.close());
    await client.connect();
    return client;
  };
  await pressE("pick up the cup");

  await t.test("a cup doesn't block the shop, and a double tap buys only the hat", async () => {
    await until(async () => (await cup()).parent);
    await page.getByRole("button", { name: "the shop" }).click();
    await says(page, "choice", "get a hat");
    // The clock stands still between the taps, however long the hat takes to come.
    const calls = await withPlayer(`
      const [{ client }, now] = [player, performance.now()];
      const call = client.call.bind(client);
      let calls = 0;
      client.call = (payload) => ++calls && call(payload);
      performance.now = () => now;
      const tap = () => dispatchEvent(new KeyboardEvent("keydown", { code: "KeyE" }));
      tap();
      while (!client.objects.get(player.id).outfit) await new Promise(requestAnimationFrame);
      await new Promise(requestAnimationFrame);
      tap();
      delete performance.now;
      return calls;`);
    assert.equal(calls, 1);
    await says(page, "purse", /^70 gold/);
  });

  await t.test("a cup that is put over the garden's wall is seen outside", async () => {
    await withPlayer("await player.teleport({ x: 243, y: 220, yaw: 0 })");
    await until(async () => (await world.read(id)).layer === GARDEN_LAYER);
    await pressE("put the cup down");
    await until(async () => !(await cup()).parent);
    await until(async () => !(await cup()).layer);
    await until(async () => !(await cup()).control?.holder);
  });

  const neighbour = await logInNeighbour();
  await t.test("a lease that is paid for is honoured, though its service dies", async () => {
    await withPlayer(`
      const { Client } = await import("/sdk/typescript/bundle/meridian.js");
      const { keepShop } = await import("/examples/town/shop.js");
      const service = new Client({ servers: ${JSON.stringify(urls)} });
      await service.connect();
      service.setParcel = () => service.close();
      await keepShop(service, { account: "6000077", avatar: 6000077, payload: new TextEncoder().encode("lease") });`);
    assert.deepEqual(await tenants(), []);
    await page.reload();
    await until(async () => (await tenants()).includes("6000077"));
    assert.equal(text((await world.readAvatar(6000077)).privateProperties.get(0)), "50");
  });

  await t.test("a tenant keeps the plot through a reload", async () => {
    await page.getByRole("button", { name: "the shop" }).click();
    await says(page, "choice", "rent the plot");
    await neighbour.logOut();
    await page.keyboard.press("e");
    await says(page, "choice", "Waiting for an answer");
    await logInNeighbour();
    await says(page, "why", "has the plot");
    assert.deepEqual(await tenants(), ["6000077"]);
  });

  await t.test("a reload on another's plot leaves no cup in the air", async () => {
    await withPlayer("await player.teleport({ x: 246, y: 220, yaw: 0 })");
    await pressE("pick up the cup");
    await until(async () => (await cup()).parent);
    await withPlayer("await player.teleport({ x: 264, y: 218 })");
    await page.reload();
    await until(async () => !(await cup()).control?.holder);
    assert.deepEqual((await cup()).place, { x: 246_000, y: 220_000, z: 0 });
  });

  await t.test(
    "a player is told of a failure in plain words, and of the end for good",
    async () => {
      await page.getByRole("button", { name: "the shop" }).click();
      await withPlayer(`player.client.call = () => Promise.reject({ failure: "INTERRUPTED" })`);
      await pressE("rent the plot");
      await says(page, "why", "Your purse shows whether you paid");
      await world.delete(id);
      await says(page, "why", "Reload to log in again");
      await withPlayer("player.pose.x = 100; await player.sendPose().catch(() => {})");
      await page.evaluate(() => new Promise(requestAnimationFrame));
      assert.match((await page.textContent("#why"))!, /^You are no longer connected/);
    },
  );
  assert.deepEqual(errors, []);
});
