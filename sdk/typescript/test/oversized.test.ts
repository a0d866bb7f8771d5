// The cases of sdk/oversized.txt, which the tests of every SDK read.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client } from "../src/node.js";
import { startCluster } from "./cluster.js";
import { readText } from "./files.js";

const CUP = 2;
const THING = { id: 3, place: { x: 0, y: 0, z: 0 }, sizeMm: 1 };
const AREA = { minX: 0, minY: 0, maxX: 1000, maxY: 1000 };

function ask(client: Client, kind: string, size: number): Promise<unknown> {
  const [text, data] = ["x".repeat(size), new Uint8Array(size)];
  const requests: Record<string, () => Promise<unknown>> = {
    data: () => client.create({ ...THING, data }),
    event: () => client.emit(CUP, data),
    property: () => client.update(CUP, { properties: { 0: data } }),
    private: () => client.update(CUP, { privateProperties: { 0: data } }),
    expected: () => client.update(CUP, {}, { expected: { privateProperties: { 0: data } } }),
    "expected-owner": () => client.update(CUP, {}, { expected: { owner: text } }),
    garment: () => client.update(CUP, { outfit: { 0: { sizeMm: 1, data } } }),
    layers: () => client.create({ ...THING, layers: Array.from(data, (_, at) => at + 1) }),
    owner: () => client.update(CUP, { owner: text }),
    "first-owner": () => client.create({ ...THING, owner: text }),
    banned: () => client.ban(text, new Date(0)),
    reason: () => client.ban("eve", new Date(0), text),
    tenant: () => client.setParcel(AREA, [text]),
    tenants: () => client.setParcel(AREA, Array(size).fill("ada")),
    deal: () => client.transact(text, [{ id: CUP }]),
    parts: () =>
      client.transact(
        "sale",
        Array.from(data, (_, at) => ({ id: at + 1 })),
      ),
    part: () => client.transact("sale", [{ id: CUP, patch: { privateProperties: { 0: data } } }]),
    call: () => client.call(data),
    message: () => client.send({ account: "ada" }, data),
    addressee: () => client.send({ account: text }, new Uint8Array()),
    region: () => client.scan(size),
  };
  return requests[kind]!();
}

test(
  "an oversized request is refused by name, and the session goes on",
  { timeout: 180_000 },
  async (t) => {
    const client = new Client({ servers: (await startCluster(t, 1)).servers });
    t.after(() => client.close());
    await client.connect();
    await client.create({ ...THING, id: CUP });
    for (const line of readText("sdk/oversized.txt").match(/^\w.*/gm)!) {
      const [kind, size, refusal] = line.split(" ");
      const outcome = await ask(client, kind!, Number(size)).catch(
        (it) => it.refusal ?? it.failure ?? it,
      );
      assert.equal(outcome, refusal, `${line}: ${outcome}`);
      await client.read(CUP);
    }
    await client.logOut();
  },
);
