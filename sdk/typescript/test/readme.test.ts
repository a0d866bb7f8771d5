// Runs the README's client as it is printed there.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";

import { startCluster } from "./cluster.js";
import { readText, SDK } from "./files.js";

test("the README's client sees its tower", { timeout: 120_000 }, async (t) => {
  const { servers } = await startCluster(t, 1);
  const printed = readText("README.md").match(/```js\n(.*?)```/s)![1]!;
  const program = printed.replace("ws://127.0.0.1:7400", servers[0]!);
  const { stdout } = await promisify(execFile)("node", ["--input-type=module", "-e", program], {
    cwd: SDK,
    signal: t.signal,
  });
  assert.equal(stdout, "I see a tower of 50 m\n");
});
