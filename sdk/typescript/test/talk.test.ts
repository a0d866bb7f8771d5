// Calls and messages on a real cluster.

import assert from "node:assert/strict";
import { test } from "node:test";

import { type Call, Client } from "../src/node.js";
import { startCluster } from "./cluster.js";

const CORNERS = [10_000, 1_000_000].flatMap((x) =>
  [10_000, 1_000_000].map((y) => ({ x, y, z: 0 })),
);

test("calls and messages", { timeout: 180_000 }, async (t) => {
  const { servers } = await startCluster(t, 3);
  const shop = new Client({ servers });
  const ada = new Client({ servers, avatar: { id: 1, place: CORNERS[0]!, sizeMm: 1800 } });
  t.after(() => [shop, ada].forEach((client) => client.close()));
  let answer = ({ payload }: Call): Uint8Array | Promise<Uint8Array> => payload;
  const stop = shop.answerCalls((call) => answer(call));
  await Promise.all([shop.connect(), ada.connect()]);

  await t.test("more than a window of them arrive in order", async () => {
    const all = Array.from({ length: 1500 }, (_, n) => Uint8Array.of(n >> 8, n & 255));
    const [called, heard]: [Uint8Array[], Uint8Array[]] = [[], []];
    answer = ({ payload }) => called[called.push(payload) - 1]!;
    ada.on("message", (payload) => heard.push(payload));
    await Promise.all(all.map((payload) => shop.send({ avatar: 1 }, payload)));
    const replies = await Promise.all(all.map((payload) => ada.call(payload)));
    for (const got of [called, heard, replies]) assert.equal(got.join(" "), all.join(" "));
  });

  await t.test("a handler that fails interrupts that call alone", async (t) => {
    const logged = t.mock.method(console, "error", () => {});
    for (answer of [() => Promise.reject(new Error("no database")), () => new Uint8Array(4097)]) {
      await assert.rejects(ada.call(Uint8Array.of()), { failure: "INTERRUPTED" });
    }
    assert.equal(logged.mock.callCount(), 2);
  });

  await t.test("bad arguments are named", async () => {
    await assert.rejects(ada.call(new Uint8Array(4097)), { failure: "TOO_LONG" });
    await assert.rejects(ada.call("hat" as never), /the payload must be a Uint8Array/);
    await assert.rejects(shop.send({ avatar: 1.5 }, Uint8Array.of()), /avatar is no id/);
    await assert.rejects(shop.send({ name: "ada" } as never, Uint8Array.of()), /no field name/);
  });

  await t.test("a service that stops still answers the call that it has", async () => {
    answer = async ({ payload }) => {
      stop();
      await shop.send({ avatar: 1 }, payload);
      return payload;
    };
    assert.deepEqual([...(await ada.call(Uint8Array.of(7)))], [7]);
  });

  await t.test(
    "a service that closes as soon as its calls are finished loses no reply",
    async () => {
      const stall = new Client({ servers });
      const finishers: (() => void)[] = [];
      const allCame = new Promise<void>((resolve) =>
        stall.answerCalls(async ({ payload }) => {
          await new Promise<void>((finish) => finishers.push(finish) === 10 && resolve());
          return payload;
        }),
      );
      await stall.connect();
      await stall.send({ avatar: 1 }, Uint8Array.of());
      const calls = Array.from({ length: 10 }, (_, n) => ada.call(Uint8Array.of(n)));
      await allCame;
      for (const finish of finishers) finish();
      await stall.close();
      assert.equal((await Promise.all(calls)).join(""), "0123456789");
    },
  );

  await t.test("a ban until a time that has only just passed is none", async (t) => {
    const now = 1000 * Math.ceil(Date.now() / 1000) + 30_500;
    const clock = t.mock.method(Date, "now", () => now);
    const banned = shop.ban("eve", new Date(now - 20));
    clock.mock.restore();
    await banned;
    assert.deepEqual((await shop.scan(0)).bans, []);
  });
});

test("a handler may answer every call from one buffer", { timeout: 180_000 }, async (t) => {
  const shop = new Client({ servers: (await startCluster(t, 1)).servers });
  try {
    const buffer = new Uint8Array(1);
    shop.answerCalls(({ payload }) => buffer.fill(payload[0]!));
    await shop.connect();
    const asked = Array.from({ length: 200 }, (_, number) => Uint8Array.of(number));
    assert.deepEqual(await Promise.all(asked.map((it) => shop.call(it))), asked);
  } finally {
    await shop.close();
  }
});
