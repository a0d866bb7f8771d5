// Runs the examples of docs/building/sdk.md, against what would be published.

import assert from "node:assert/strict";
import { execFile, execSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { Client } from "../src/node.js";
import { openPage } from "./browser.js";
import { startCluster } from "./cluster.js";
import { readText, SDK } from "./files.js";

const PATIENCE = { timeout: 120_000 };
const read = (path: string) => readFileSync(join(SDK, path), "utf8");
const shell = (command: string) => execSync(command, { cwd: SDK, encoding: "utf8" });

test("the guide shows the examples that are run here", () => {
  for (const example of ["examples/stroll.mjs", "examples/walk.html"]) {
    assert.ok(
      readText("docs/building/sdk.md").includes(read(example)),
      `copy ${example} into docs/building/sdk.md`,
    );
  }
  assert.ok(read("examples/walk.html").split("\n").length < 40);
});

test("the committed bundle is current", () => {
  const isCurrent = shell("npm run --silent bundle:print") === read("bundle/meridian.js");
  assert.ok(isCurrent, "run `npm run bundle`");
});

test("the Node example runs", PATIENCE, async (t) => {
  const { servers } = await startCluster(t, 1);
  const { stdout } = await promisify(execFile)("node", ["examples/stroll.mjs", servers[0]!], {
    cwd: SDK,
    signal: t.signal,
  });
  assert.equal(stdout, "I see a lamp\nIt is out of sight\n");
});

test("the page walks from one server to another, and lists what it sees", PATIENCE, async (t) => {
  const { servers, viewOf } = await startCluster(t, 3);
  // The builder stands where the walk ends, so that the page can start on another server.
  const avatar = { id: 4, place: { x: 800_000, y: 800_000, z: 0 }, sizeMm: 1800 };
  const builder = new Client({ servers, avatar });
  t.after(() => builder.close());
  await builder.connect();
  await builder.create({ id: 1, place: { x: 200_000, y: 210_000, z: 0 }, sizeMm: 2000 });
  await builder.create({ id: 2, place: { x: 500_000, y: 510_000, z: 0 }, sizeMm: 50_000 });
  await builder.create({ id: 3, place: { x: 800_000, y: 810_000, z: 0 }, sizeMm: 3000 });
  while (!builder.objects.has(3)) await sleep(10, 0, t);
  const last = await viewOf(avatar.id);
  const [firstServer, lastServer] = [servers[(last + 1) % 3]!, servers[last]!];

  const { page, errors } = await openPage(t);
  await page.goto(`file://${join(SDK, "examples/walk.html")}?server=${firstServer}`);

  await page.getByText("Object 1,").waitFor();
  await page.getByText("At 800 m").waitFor({ timeout: 60_000 });
  await page.getByText("Object 3,").waitFor();
  // The page is only redrawn by a frame.
  while (!(await page.textContent("#where"))!.endsWith(`connected to ${lastServer}`)) {
    await builder.update(3, {});
    await sleep(100, 0, t);
  }
  assert.deepEqual((await page.locator("li").allTextContents()).sort(), [
    "Object 2, 50 m in size",
    "Object 3, 3 m in size",
    "Object 4, 1.8 m in size",
    "Object 9000003, 1.8 m in size",
  ]);
  assert.deepEqual(errors, []);
});
