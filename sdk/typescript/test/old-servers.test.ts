// Servers that are older than 0.3.0, and skip the fields that it added. crates/client has the same stories.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as flushed } from "node:timers/promises";

import type { Client } from "../src/index.js";
import { scanned, stage, UNKNOWN_KIND } from "./stage.js";

const AREA = { minX: 0, minY: 0, maxX: 9, maxY: 9 };
const REQUESTS: Record<string, (client: Client) => Promise<unknown>> = {
  "private properties": (it) => it.update(1, { privateProperties: { 0: Uint8Array.of(1) } }),
  "a condition": (it) => it.delete(1, { expected: { owner: "ada" } }),
  "a lock": (it) => it.update(1, { reserved: { place: true } }),
  "a pin": (it) => it.pin(1, 7),
  "a find": (it) => it.find({ owner: "ada" }),
  "a read of an avatar": (it) => it.readAvatar(1),
  "a parcel on one layer": (it) => it.setParcel(AREA, ["ada"], { layer: 7 }),
};

for (const [name, request] of Object.entries(REQUESTS)) {
  test(`an old server ends the session before it can misread ${name}`, async (t) => {
    const { client, end, wait } = stage(t);
    end("a").admit();
    const outcome = request(client);
    await flushed();
    assert.equal(end("a").heard()[0], "journal");
    end("a").say(scanned(0));

    end("a").hangUp();
    wait(100);
    end("b").greet();
    assert.equal(end("b").heard()[1], "journal");
    end("b").say(UNKNOWN_KIND);
    await assert.rejects(outcome, { reason: "WRONG_PROTOCOL", message: /upgrade the servers/ });
  });
}

test("an old server still gets what it knows", async (t) => {
  const { client, end } = stage(t);
  end("a").admit();
  void client.update(1, { owner: "ada", reserved: { data: true } });
  await flushed();
  assert.deepEqual(end("a").heard(), ["submit 1 at 1"]);
});

for (const when of ["before", "after"]) {
  test(`a server without rules acknowledges none that is sent ${when} its Welcome`, async (t) => {
    const { client, connected, end } = stage(t);
    connected.catch(() => {});
    const sell = () => assert.rejects(client.update(1, { owner: "ada" }), /upgrade the servers/);
    const early = when === "before" && sell();
    end("a").greet();
    end("a").welcome(undefined, 0);
    if (early) return early;
    const late = sell();
    await flushed();
    assert.deepEqual(end("a").heard().slice(1), ["journal", "submit 1 at 1"]);
    end("a").say(UNKNOWN_KIND);
    await late;
  });
}
