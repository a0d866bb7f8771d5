// What is still open on a connection when the client leaves it. crates/client has the same stories.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settled } from "node:timers/promises";

import {
  called,
  close,
  entering,
  MOVED,
  outcome,
  ping,
  PROBE,
  redirect,
  REPORT,
  scanned,
  stage,
} from "./stage.js";

const NOTHING = new Uint8Array();

for (const transfer of [undefined, 70]) {
  test(`a service answers a call where it came, after a ${transfer ? "transfer" : "move"}`, async (t) => {
    const { client, end, open, wait } = stage(t);
    let finish!: (reply: Uint8Array) => void;
    client.answerCalls(() => new Promise((resolve) => (finish = resolve)));
    end("a").admit();
    end("a").say([...called(5), ...redirect(["c"], transfer)]);
    end("c").admit();
    if (transfer) end("a").say(MOVED);
    for (let second = 0; second < 3; second++) {
      assert.deepEqual(end("a").heard(), ["offer"]);
      wait(1000);
      end("c").say(PROBE);
    }
    finish(NOTHING);
    await settled();
    wait(10);
    await settled();
    assert.deepEqual([end("a").heard(), open()], [["offer", "reply 5"], ["c"]]);
  });
}

for (const fate of ["answered", "broken", "silent"]) {
  test(`a call on a connection that was left holds the next until that is ${fate}`, async (t) => {
    const { client, end, open, wait } = stage(t);
    const first = client.call(NOTHING).then(
      () => "DELIVERED",
      (error) => error.failure,
    );
    end("a").admit();
    end("a").say(redirect(["c"]));
    end("c").admit();
    void client.call(NOTHING);
    wait(1000);
    end("c").say([]);
    assert.deepEqual([end("c").heard(), open()], [[], ["a", "c"]]);
    if (fate === "answered") end("a").say(outcome(1));
    else if (fate === "broken") end("a").hangUp();
    else wait(500);
    end("c").say([]);
    assert.deepEqual([end("c").heard(), open()], [["call 2"], ["c"]]);
    assert.equal(await first, fate === "answered" ? "DELIVERED" : "INTERRUPTED");
  });
}

test("a transfer from a server that is leaving waits for the calls in flight, and no others", async (t) => {
  const { client, end, open } = stage(t);
  const first = client.call(NOTHING);
  end("a").admit();
  end("a").say(redirect(["c"], 70, true));
  void client.call(NOTHING);
  end("a").say(redirect(["c"], 70, true));
  assert.deepEqual([end("a").heard(), open()], [[], ["a"]]);
  end("a").say(outcome(1));
  end("c").admit();
  end("a").say(MOVED);
  assert.deepEqual([await first, end("c").heard(), open()], [NOTHING, ["call 2"], ["c"]]);
});

test("a client that is closed as it wakes from a sleep stays closed", (t) => {
  const { client, end, open, sleep, wait } = stage(t);
  end("a").admit();
  client.on("lost", () => client.close());
  sleep(100_000, false);
  end("a").say([]);
  wait(5000);
  assert.deepEqual(open(), []);
});

for (const last of [0, 5]) {
  test(`a service that closes names the last call that it has read, here ${last}`, (t) => {
    const { client, end } = stage(t);
    client.answerCalls(() => NOTHING);
    end("a").admit();
    if (last) end("a").say(called(last));
    void client.close();
    assert.equal(end("a").heard().at(-1), `offer after ${last}`);
  });
}

test("that includes a call whose handler closes it", (t) => {
  const { client, end } = stage(t);
  client.answerCalls(() => {
    void client.close();
    return NOTHING;
  });
  end("a").admit();
  end("a").say(called(5));
  assert.equal(end("a").heard().at(-1), "offer after 5");
});

for (const when of ["before", "after"]) {
  test(`a login is never sent again if the game logs out ${when} it is turned away`, async (t) => {
    const BUSY = 21;
    const avatar = { id: 9, place: { x: 0, y: 0, z: 0 }, sizeMm: 1800 };
    const { client, connected, end, open, wait } = stage(t, { avatar });
    const stopped = assert.rejects(connected, { name: "StoppedError" });
    end("a").greet();
    const early = when === "before" && client.logOut();
    await settled();
    end("a").say(close(BUSY, 100));
    const loggedOut = early || client.logOut();
    wait(1000);
    assert.deepEqual(open(), []);
    await Promise.all([stopped, loggedOut]);
  });
}

test("calls and messages of an outage wait for a welcome, so being turned away fails none", async (t) => {
  const { client, end, wait } = stage(t);
  end("a").admit();
  end("a").hangUp();
  const outcomes = Promise.all([client.call(NOTHING), client.send({ avatar: 7 }, NOTHING)]);
  const talk = (url: string) =>
    end(url)
      .heard()
      .filter((it) => /^(call|send)/.test(it));
  wait(100);
  end("b").greet();
  assert.deepEqual(talk("b"), []);
  end("b").say(close(22));
  wait(1000);
  end("a").greet();
  end("a").welcome();
  assert.deepEqual(talk("a"), ["call 1", "send 2"]);
  for (const request of [1, 2]) end("a").say(outcome(request));
  await outcomes;
});

for (const url of ["a", "c"]) {
  test(`a ${url === "a" ? "transfer" : "move"} holds a call behind a slow one for only five seconds`, (t) => {
    const { client, end, wait } = stage(t);
    void client.call(NOTHING);
    end("a").admit();
    end("a").say(url === "a" ? redirect(["c"], 70, true) : redirect(["c"]));
    if (url === "c") end("c").admit();
    void client.call(NOTHING);
    const eachSecond = [1, 2, 3, 4, 5].map(() => {
      wait(1000);
      for (const it of ["a", url]) end(it).say([]);
      return end(url).heard().join();
    });
    assert.deepEqual(eachSecond, ["", "", "", "", "call 2"]);
  });
}

test("a connection that is kept for its calls goes on reporting frames, and answering pings", (t) => {
  const { client, end } = stage(t);
  client.answerCalls(() => NOTHING);
  end("a").admitWithFlow();
  end("a").say(redirect(["c"]));
  end("c").admit();
  end("a").heard();
  end("a").say([...REPORT, ...ping(3)], entering(1));
  assert.deepEqual(end("a").heard(), ["pong 3", "submit taken 1"]);
});

test("the end of a session reaches a journal's reader that has caught up", async (t) => {
  const TOKEN_EXPIRED = 4;
  const { client, end } = stage(t);
  end("a").admit();
  const next = client.journal(0).next();
  await settled();
  end("a").say(scanned(1));
  await settled();
  end("a").say(close(TOKEN_EXPIRED));
  await assert.rejects(next, { reason: "TOKEN_EXPIRED" });
});
