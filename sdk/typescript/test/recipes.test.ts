// Runs the examples of docs/building/recipes.md, against what would be published.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";

import { startCluster } from "./cluster.js";
import { readText, SDK } from "./files.js";

/** What each prints. */
const RECIPES = {
  shop: "Sold\nSold out\nHats are back\n",
  door: "I am an avatar\nThe garden gate is open\n",
  chat: "9000021 says: Hello, Bob\n",
  room: "I see the painting on layer 7\nIt is hidden again\n",
  phone: "I see the bush\nAt 0.08 the bush is too small\n",
  ball: "I have kicked the ball\nNOT_IN_CONTROL\n",
  host: "9000062 has come\n9000062 rings: Ding dong\n9000062 has gone\n",
};

test("each recipe is in the guide, and runs", { timeout: 120_000 }, async (t) => {
  const { servers } = await startCluster(t, 3);
  for (const [name, expected] of Object.entries(RECIPES)) {
    const file = `examples/${name}.mjs`;
    const isShown = readText("docs/building/recipes.md").includes(
      readText(`sdk/typescript/${file}`),
    );
    assert.ok(isShown, `copy ${file} into docs/building/recipes.md`);
    const options = { cwd: SDK, signal: t.signal };
    const { stdout } = await promisify(execFile)("node", [file, servers[0]!], options);
    assert.equal(stdout, expected);
  }
});
