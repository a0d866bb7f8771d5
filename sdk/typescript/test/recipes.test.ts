// Runs the examples of docs/building/recipes.md, rules.md, economy.md and instances.md, against what would be published.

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
  kart: "I draw it at 15 m\nA wall has stopped it at 13 m\n",
  pool: "The first worker drives the guard\nThe second has taken over\n",
  singer: "The star has moved\n",
  host: "9000062 has come\n9000062 rings: Ding dong\n9000062 has gone\n",
};

const RULES = {
  "rules/hat": "Ada wears a hat\nShe has taken it off\n",
  "rules/sword": "NOT_OWNER\nIt is bob's\n",
  "rules/health": "RESERVED\nAda has 20 points\n",
  "rules/jail": "I have been moved to 900 m\nTOO_FAST\n",
  "rules/plot": "ON_PARCEL\nIt is for bob\n",
  "rules/ban": "BANNED\n",
};

const ECONOMY = {
  "economy/gold": "The game reads 100\nAda has 100\nBob reads undefined\n",
  "economy/purchase": "WRONG_VALUE\nAda has 70 left\n",
  "economy/trade": "RESERVED\nIt is bob's, who has 70 left\n",
  "economy/lock": "RESERVED\nRESERVED\n",
  "journal/audit": "ada deleted a chest of oak\n",
};

const INSTANCES = {
  "instances/find": "9000321 9000329\nBAD_FILTER\n",
  "instances/home": "ON_PARCEL\n9000310 is at home\n9000311 is at home\n",
};

function assertShown(name: string) {
  const guide = `docs/building/${name.includes("/") ? name.split("/")[0] : "recipes"}.md`;
  const isShown = readText(guide).includes(readText(`sdk/typescript/examples/${name}.mjs`));
  assert.ok(isShown, `copy examples/${name}.mjs into ${guide}`);
}

test("each recipe is in the guide, and runs", { timeout: 120_000 }, async (t) => {
  const { servers } = await startCluster(t, 3);
  assertShown("rules/cast");
  for (const name of ["purse", "orders"]) assertShown(`economy/${name}`);
  for (const [name, expected] of Object.entries({
    ...RECIPES,
    ...RULES,
    ...ECONOMY,
    ...INSTANCES,
  })) {
    assertShown(name);
    const args = [`examples/${name}.mjs`, servers[0]!];
    const { stdout } = await promisify(execFile)("node", args, { cwd: SDK, signal: t.signal });
    assert.equal(stdout, expected);
  }
  await promisify(execFile)("node", ["examples/instances/home.mjs", servers[0]!], { cwd: SDK });
});
