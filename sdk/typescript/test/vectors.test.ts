// Holds this codec to the same bytes as the Rust one.

import assert from "node:assert/strict";
import { test } from "node:test";

import { updatesOf } from "../src/deals.js";
import { MalformedError } from "../src/errors.js";
import { readNotice } from "../src/notices.js";
import { OwnPrivate } from "../src/properties.js";
import { Reader } from "../src/reader.js";
import * as requests from "../src/requests.js";
import { nothingSaved } from "../src/saved.js";
import { ObjectSet } from "../src/set.js";
import type { Change, WorldObject } from "../src/world.js";
import { readText } from "./files.js";

const FRAMES = readText("crates/protocol/vectors/frames.txt").trimEnd().split("\n");
const MESSAGES = readText("crates/protocol/vectors/messages.txt").split("\n");
const POSE = {
  place: { x: 1_999_999_999, y: 0, z: 800 },
  sizeMm: 1800,
  rotation: { yaw: 65_535, pitch: 0, roll: 3 },
};

const AREA = { minX: 0, minY: 1, maxX: 300, maxY: 2 ** 32 - 1 };

const RIGHTS: Partial<Change>[] = [
  {
    verb: "login",
    ...POSE,
    data: new Uint8Array(),
    layer: 2 ** 32 - 1,
    threshold: "0.08",
    layers: [1, 300],
  },
  { layer: 0, threshold: null },
  { access: { verb: "grant", layer: 1 } },
  { access: { verb: "revoke", layer: 2 } },
  { access: { verb: "withdraw", layer: 3 } },
  { control: { verb: "set" } },
  { control: { verb: "set", avatar: 9, isClaimable: true } },
  { control: { verb: "claim", avatar: 9, term: 4 } },
  { control: { verb: "use", avatar: 9, term: 5 } },
  { control: { verb: "release", avatar: 9, term: 2 ** 40 } },
];

const bytes = (...values: number[]) => new Uint8Array(values);
const hex = (data: Uint8Array | requests.Encoded) =>
  Buffer.from(requests.joined([...data])).toString("hex");
const unhex = (text: string) => new Reader(bytes(...Buffer.from(text, "hex")));
const vector = (name: string) => MESSAGES.find((it) => it.startsWith(`${name} `))!.split(" ")[1]!;

function describe(object: WorldObject): string {
  const { id, version, place, sizeMm, rotation, data, layer, control } = object;
  const triple = (numbers: object) => `(${Object.values(numbers).join(" ")})`;
  return [
    `${id} v${version} ${triple(place)} ${sizeMm} ${triple(rotation)} [${hex(data)}]`,
    ...(object.isAvatar ? ["avatar"] : []),
    ...(object.parent ? [`on ${object.parent}`] : []),
    ...[...object.properties].map(([number, value]) => `${number}=[${hex(value)}]`),
    ...(layer ? [`layer ${layer}`] : []),
    ...(control
      ? [`control ${control.holder ?? "-"} ${control.isClaimable} v${control.term}`]
      : []),
  ].join(" ");
}

test("frames do what the vectors say", () => {
  const played: string[] = [];
  const empty = () =>
    new ObjectSet({
      enter: (object) => played.push(`  enter ${describe(object)}`),
      update: (object) => played.push(`  update ${describe(object)}`),
      leave: ({ id }) => played.push(`  leave ${id}`),
      event: (id, payload) => played.push(`  event ${id} [${hex(payload)}]`),
      dropped: (count) => played.push(`  dropped ${count}`),
      settings: ({ threshold, layers }) =>
        played.push(`  settings ${threshold ?? "-"} [${layers.join(", ")}]`),
    });
  let set = empty();
  for (const line of FRAMES.filter((line) => !line.startsWith(" "))) {
    played.push(line);
    const [word, frame] = line.split(" ");
    if (word === "story") set = empty();
    if (word === "renumber")
      played.push(...set.renumber().map((it) => `  held ${it.id} v${it.version}`));
    try {
      if (word === "frame") played.push(`  from v${set.apply(unhex(frame!))}`);
    } catch (error) {
      played.push(error instanceof MalformedError ? "  malformed" : String(error));
    }
  }
  assert.deepEqual(played, FRAMES);
});

test("a damaged frame is applied or refused as malformed", () => {
  let seed = 1;
  const below = (limit: number) => (seed = (seed * 48_271) % 2_147_483_647) % limit;
  const ignore = () => {};
  const deaf = { enter: ignore, update: ignore, leave: ignore, event: ignore, dropped: ignore };
  const stories = FRAMES.join("\n")
    .split("\nstory")
    .map((story) => [...story.matchAll(/^frame (\w+)/gm)].map(([, frame]) => frame!))
    .filter((frames) => frames.length > 0);
  for (let round = Number(process.env["FUZZ_ROUNDS"] ?? 10_000); round > 0; round--) {
    const frames = stories[below(stories.length)]!.map((it) => bytes(...Buffer.from(it, "hex")));
    const damaged = frames[below(frames.length)]!;
    for (let flips = below(3); flips >= 0; flips--)
      damaged[below(damaged.length)]! ^= 1 << below(8);
    if (below(4) === 0) damaged.fill(255 * below(2), below(damaged.length));
    const set = new ObjectSet({ ...deaf, settings: ignore });
    try {
      for (const frame of frames) set.apply(new Reader(frame));
    } catch (error) {
      assert.ok(error instanceof MalformedError, `${String(error)} for ${hex(damaged)}`);
    }
  }
});

test("requests are encoded as the vectors say", () => {
  const origin = { x: 0, y: 0, z: 0 };
  const changes: Change[] = [
    { verb: "login", id: 7, ...POSE, data: bytes(5) },
    { verb: "create", id: 7, ...POSE, data: bytes(6) },
    { verb: "update", id: 7, place: origin, sizeMm: 0, data: bytes(), expectedVersion: 0 },
    { verb: "delete", id: 7, expectedVersion: 9 },
  ];
  const hello = {
    token: "jéton",
    ticket: bytes(1, 2),
    avatar: Number.MAX_SAFE_INTEGER,
    near: POSE.place,
    features: 0,
  };
  const encoded = {
    hello: requests.hello({ ...hello, transfer: undefined }),
    hello_with_transfer: requests.hello({ ...hello, transfer: bytes(9, 8) }),
    watch: requests.watch({
      floor: bytes(4),
      held: [
        { id: 1, version: 200 },
        { id: 2 ** 40, version: 1 },
      ],
    }),
    submit_properties_and_events: requests.submit(0, {
      changes: [
        requests.change(1, { verb: "update", id: 7, properties: { 0: null, 63: bytes(1) } }),
        requests.change(2, { verb: "emit", id: 7, data: bytes(5), radiusMm: 0 }),
      ],
      timestamp: undefined,
      isResent: false,
    }),
    submit_rights: requests.submit(0, {
      changes: RIGHTS.map((it, index) =>
        requests.change(index + 1, { verb: "update", id: 7, ...it }),
      ),
      timestamp: undefined,
      isResent: false,
    }),
    submit_area: requests.submit(0, {
      changes: [requests.change(1, { verb: "update", id: 7, place: POSE.place, area: AREA })],
      timestamp: undefined,
      isResent: false,
    }),
    first_watch: requests.watch({ floor: bytes(), held: [] }),
    submit: requests.submit(8, {
      changes: changes.map((change, index) => requests.change(index + 1, change)),
      timestamp: bytes(3, 4),
      isResent: true,
    }),
    empty_submit: requests.submit(300, { changes: [], timestamp: undefined, isResent: false }),
    read: requests.read(1, 7),
    scan: requests.scan(2, 0),
    set_budget: requests.setBudget(0, false, false),
    less_detail: requests.setBudget(0, false, true),
    frame_rate: requests.setBudget(0, false, false, 25),
    spend_budget: requests.setBudget(99, true, false),
    pong: requests.pong(2 ** 32 - 1),
    renew: requests.renew("jéton"),
  };
  for (const [name, request] of Object.entries(encoded)) assert.equal(hex(request), vector(name));
});

test("notices are decoded as the vectors say", () => {
  const nothing = { answers: [], readings: [], scans: [], servers: [] };
  assert.deepEqual(readNotice(unhex(vector("sign_of_life"))), nothing);
  const greeting = { ...nothing, greeting: { ticket: bytes(1, 2) }, timestamp: bytes(3, 4) };
  assert.deepEqual(readNotice(unhex(vector("greeting"))), greeting);

  const object = {
    id: 7,
    version: 2,
    ...POSE,
    data: bytes(5),
    isAvatar: false,
    properties: new Map(),
  };
  const avatar = {
    ...object,
    isAvatar: true,
    properties: new Map([
      [0, bytes(1)],
      [63, bytes(2, 3)],
    ]),
  };
  assert.deepEqual(readNotice(unhex(vector("reading_with_properties"))).readings, [
    { number: 1, outcome: avatar },
  ]);
  assert.deepEqual(readNotice(unhex(vector("reading_with_area"))).readings, [
    { number: 1, outcome: { ...object, area: AREA } },
  ]);
  const control = { holder: 0, isClaimable: true, term: 2 };
  const owned = [
    { ...object, layer: 7, control, settings: { threshold: "0.08", layers: [1, 300] } },
  ];
  const revoked = [{ avatar: 9, layers: [1, 300] }];
  assert.deepEqual(readNotice(unhex(vector("scan_with_rights"))).scans, [
    {
      number: 1,
      outcome: { owned, parcels: [], bans: [], departed: [], away: [], avatars: [], revoked },
    },
  ]);
  const land = { columns: 4, rows: 2, regionSideMm: 256_000 };
  const world = { name: "town", ...land, threshold: "0.02", avatarGraceMs: 30_000 };
  assert.deepEqual(readNotice(unhex(vector("everything"))), {
    floor: bytes(4),
    answers: [
      { number: 300, outcome: 2 ** 40 },
      { number: 1, outcome: "BAD_ID" },
      { number: 2, outcome: "FORGOTTEN" },
    ],
    welcome: { ticket: bytes(1, 2), world, window: 4096, copies: 3 },
    redirect: { urls: ["ws://b", "ws://c"], transfer: bytes(9, 8) },
    close: { reason: "BUSY", isFinal: false, message: "full", retryAfterMs: 900 },
    readings: [
      { number: 1, outcome: object },
      { number: 2, outcome: "FORBIDDEN" },
    ],
    scans: [
      {
        number: 3,
        outcome: {
          owned: [object],
          parcels: [],
          bans: [],
          departed: [object],
          away: [8, 9],
          avatars: [7],
          revoked: [],
        },
      },
    ],
    throttled: false,
    stoppedRegions: [0, 5],
    servers: ["ws://b", "ws://c"],
    pushedBack: true,
    timestamp: bytes(3, 4),
    renumber: true,
    ping: 2 ** 32 - 1,
    moved: true,
  });
});

test("parts, pages and revocations in a reading are decoded as the vectors say", () => {
  const read = (name: string) => readNotice(unhex(vector(name)));
  assert.deepEqual(
    [read("part").part, read("last_part").part],
    [{ isLast: false }, { isLast: true }],
  );
  const outcome = {
    owned: [],
    parcels: [],
    bans: [],
    departed: [],
    away: [8],
    avatars: [],
    revoked: [],
  };
  assert.deepEqual(read("page").scans, [{ number: 1, outcome, moreFollow: true }]);
  assert.deepEqual(read("reading_with_revocations").readings, [
    { number: 1, outcome: "UNKNOWN_ID", saved: nothingSaved() },
  ]);
});

test("private properties, conditions and locks are as the vectors say", () => {
  const values = (value: number) => ({ 0: null, 63: bytes(value) });
  const change = requests.change(1, {
    verb: "update",
    id: 7,
    reserved: { deletion: true, layer: true, properties: [1] },
    privateProperties: values(1),
    expected: { properties: values(2), privateProperties: values(3), owner: null },
  });
  const submit = requests.submit(0, { changes: [change], timestamp: undefined, isResent: false });
  assert.equal(hex(submit), vector("submit_economy"));

  const { readings, privateProperties } = readNotice(unhex(vector("notice_economy")));
  const purse = (value: number) => new Map([[63, bytes(value)]]);
  assert.deepEqual(privateProperties, { properties: purse(1), version: 2, revision: 3 });
  const saved = readings[0]!.saved!;
  assert.deepEqual(
    [saved.place, saved.properties, saved.privateProperties],
    [POSE.place, purse(2), purse(1)],
  );
});

test("a deal and its refusal are as the vectors say", () => {
  const parts = updatesOf("vente à 3", [
    { id: 7, expected: { owner: "ada" }, patch: { parent: null } },
    { id: 8, patch: { privateProperties: { 63: bytes(1) } } },
  ]);
  assert.equal(hex(requests.transact(1, "vente à 3", parts)), vector("transact"));
  assert.deepEqual(readNotice(unhex(vector("refused_deal"))).scans, [
    { number: 1, outcome: "IN_DEAL", part: 8 },
  ]);
});

test("requests to a journal, and its entries, are as the vectors say", () => {
  assert.equal(hex(requests.journal(1, 3, "3-4-5")), vector("read_journal"));
  assert.equal(hex(requests.journal(1, 3, "", 0)), vector("end_journal"));
  const [gap, edit] = readNotice(unhex(vector("journal_entries"))).scans[0]!.journal!;
  assert.deepEqual(gap, { kind: "gap", cursor: "3-4-5" });
  assert.ok(edit?.kind === "deleted");
  assert.deepEqual(
    { ...edit, before: edit.before?.version },
    {
      kind: "deleted",
      cursor: "3-4-5",
      id: 7,
      version: 2,
      revision: 9,
      by: "player",
      account: "ada",
      before: 1,
    },
  );
});

test("private properties are news only if they are newer, and differ", () => {
  const own = new OwnPrivate();
  const told = [
    [5, 2, 10],
    [5, 1, 20],
    [4, 9, 30],
    [6, 2, 10],
    [6, 3, 40],
  ] as const;
  const news = told.map(([version, revision, gold]) =>
    own.take({ version, revision, properties: new Map([[0, bytes(gold)]]) }),
  );
  assert.deepEqual(news, [true, false, false, false, true]);
});

test("fields from a later version of the protocol are skipped", () => {
  const unknown = "900101" + "9a0102ffff" + "a50101020304" + "a9010102030405060708";
  assert.equal(readNotice(unhex(`1a${unknown}4801`)).throttled, true);
});

test("a long payload is sent as it was when it was asked for", () => {
  const payload = Uint8Array.from({ length: 200 }, (_, at) => at);
  const expected = bytes(
    0xb2,
    0x04,
    0xd0,
    0x01,
    0x0a,
    0xcd,
    0x01,
    0x08,
    1,
    0x12,
    0xc8,
    0x01,
    ...payload,
  );
  const call = requests.call(1, payload);
  payload.fill(0);
  assert.deepEqual(requests.joined(call), expected);
});
