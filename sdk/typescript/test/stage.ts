// Servers and a clock that a test plays by hand.

import type { TestContext } from "node:test";

import { Client, type Options, type Socket } from "../src/index.js";
import { Reader } from "../src/reader.js";

const varint = (n: number): number[] => (n < 0x80 ? [n] : [(n & 0x7f) | 0x80, ...varint(n >>> 7)]);
const number = (at: number, value: number) => [...varint(at << 3), ...varint(value)];
const field = (at: number, bytes: number[]) => [...varint((at << 3) | 2), bytes.length, ...bytes];

// Parts of a notice. Tickets, floors, timestamps and transfers are one byte long.
export const WINDOW = 3;
const RULES = 0x1000;
export const RENUMBER = number(14, 1);
export const MOVED = number(17, 1);
export const part = (isLast: boolean) => number(18, isLast ? 2 : 1);
/** A page of the answer to the first scan, which has this one id as away. */
export const page = (away: number, moreFollow: boolean) =>
  field(8, [...number(1, 1), ...field(5, [away]), ...number(9, Number(moreFollow))]);
/** An empty answer to a scan, or to a read of a journal. */
export const scanned = (request: number) => field(8, number(1, request));
export const READING_0 = field(7, []);
export const UNKNOWN_KIND = field(6, [
  ...number(1, 1),
  ...field(2, [...Buffer.from("a request is empty, or of an unknown kind")]),
]);
export const floor = (byte: number) => field(1, [byte]);
export const timestamp = (byte: number) => field(13, [byte]);
export const REPORT = number(45, 1);
export const credit = (unread: number) => number(46, unread);
export const ping = (value: number) => number(15, value);
export const answer = (sequence: number, version: number) => [
  ...field(2, [sequence]),
  ...field(3, [2 * version]),
];
export const overLimit = (sequence: number, cap: string) => [
  ...field(2, [sequence]),
  ...field(3, [21]),
  ...field(33, [...number(1, sequence), ...field(2, [...Buffer.from(cap)])]),
];
export const redirect = (urls: string[], transfer?: number, isLeaving = false) =>
  field(5, [
    ...urls.flatMap((url) => field(1, [...Buffer.from(url)])),
    ...(transfer ? field(2, [transfer]) : []),
    ...number(3, Number(isLeaving)),
  ]);
export const PROBE = field(70, number(4, 1));
export const called = (call: number) => field(70, field(2, number(1, call)));
export const outcome = (request: number) => field(70, field(1, number(1, request)));
export const close = (code: number, retryAfterMs = 0) =>
  field(6, [...number(1, code), ...number(3, retryAfterMs)]);

/** A frame in which this id enters, as a handle of the same number. */
export const entering = (id: number) => [1, 0, 0, 0, 1, id, id, 1, 0, 0, 0, 1, ...Array(8).fill(0)];
/** A frame in which the object with this handle leaves. */
export const leaving = (handle: number) => [1, 0, 1, handle, 0, 0, 0];
/** A frame in which the object at this position leaves. */
export const dropping = (position: number) => [1, 1, position, 0, 0, 0, 0];

/** What matters of a request, in words, such as `submit 1 2 at 7 resent`. */
function describe(request: Uint8Array): string {
  const words: unknown[] = [];
  const kind = (name: string, fields: Record<number, (it: Reader) => unknown>) => (it: Reader) => {
    words.push(name);
    const noting = Object.entries(fields).map(([at, read]) => [
      at,
      (it: Reader) => words.push(read(it)),
    ]);
    it.fields(Object.fromEntries(noting));
  };
  const sequenceOf = (change: Reader) => {
    let sequence = 0;
    change.fields({ 1: (it) => (sequence = it.varint()) });
    return sequence;
  };
  const replacedIn = (merge: Reader) => {
    let replaced: number[] = [];
    merge.fields({ 2: (it) => (replaced = it.varints()) });
    return `for ${replaced}`;
  };
  new Reader(new Uint8Array([...varint(request.length), ...request])).fields({
    1: kind("hello", {
      2: (it) => `token ${it.string()}`,
      3: (it) => `ticket ${it.bytes()}`,
      6: (it) => `transfer ${it.bytes()}`,
    }),
    2: kind("watch", { 1: (it) => `floor ${it.bytes()}`, 2: (it) => `holding ${it.varints()}` }),
    3: kind("submit", {
      2: sequenceOf,
      3: (it) => `at ${it.bytes()}`,
      4: (it) => it.varint() && "resent",
      10: (it) => `taken ${it.varint()}`,
      11: replacedIn,
    }),
    4: kind("read", { 2: (it) => it.varint() }),
    6: kind("budget", {
      1: (it) => it.varint(),
      2: (it) => it.varint() && "spent",
      3: (it) => it.varint() && "with less detail",
    }),
    7: kind("pong", { 1: (it) => it.varint() }),
    8: kind("renew", { 1: (it) => it.string() }),
    70: (say) =>
      say.fields({
        1: kind("call", { 1: (it) => it.varint() }),
        2: kind("send", { 1: (it) => it.varint() }),
        3: kind("offer", { 1: (it) => it.varint() && "calls", 2: (it) => `after ${it.varint()}` }),
        4: kind("reply", { 1: (it) => it.varint() }),
      }),
    30: kind("rule", {}),
    85: kind("journal", {}),
    15: kind("ask after", { 1: (it) => it.varint() }),
  });
  return words.join(" ");
}

/** The far end of one connection. */
class End extends EventTarget implements Socket {
  binaryType = "";
  isOpen = true;
  #requests: string[] = [];

  constructor(readonly url: string) {
    super();
  }

  send(message: Uint8Array): void {
    this.#requests.push(describe(message));
  }

  close(): void {
    this.isOpen = false;
  }

  /** What it has been sent since this was last called. */
  heard(): string[] {
    return this.#requests.splice(0);
  }

  say(notice: number[], frame: number[] = []): void {
    const data = new Uint8Array([notice.length, ...notice, ...frame]).buffer;
    this.dispatchEvent(new MessageEvent("message", { data }));
  }

  /** Sends a Greeting whose ticket and timestamp are both this byte. */
  greet(byte = 1): void {
    this.say([...field(16, field(2, [byte])), ...timestamp(byte)]);
  }

  /** Sends a Welcome, with the ticket 42 and a land of 2 × 2 regions. */
  welcome(server?: number, features = RULES): void {
    const world = field(2, [...number(2, 2), ...number(3, 2), ...number(4, 256_000)]);
    const id = server === undefined ? [] : number(15, server);
    this.say(
      field(4, [
        ...field(1, [42]),
        ...world,
        ...number(3, WINDOW),
        ...number(5, features),
        ...number(16, 1000),
        ...id,
      ]),
    );
  }

  /** Greets and welcomes the client with reports, merges, a wide window and a stride of 100 mm. */
  admitWithFlow(): void {
    const world = field(2, [...number(2, 2), ...number(3, 2), ...number(4, 256_000)]);
    this.greet();
    this.say(field(4, [...world, ...number(3, 300), ...number(5, 0x600), ...number(10, 100)]));
    this.heard();
  }

  /** Greets and welcomes the client, and ignores what it says meanwhile. */
  admit(): void {
    this.greet();
    this.welcome();
    this.heard();
  }

  /** Fails as a socket of Node's does. */
  fail(code: string): void {
    this.dispatchEvent(Object.assign(new Event("error"), { message: code, error: { code } }));
  }

  hangUp(): void {
    this.dispatchEvent(new Event("close"));
  }
}

/** A client that has begun to dial the servers `a` and `b`, unless the options name others. */
export function stage(t: TestContext, options: Partial<Options> = {}) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  let unseenMs = 0;
  t.mock.method(performance, "now", () => Date.now() - unseenMs);
  const ends: End[] = [];
  const openSocket = (url: string) => ends[ends.push(new End(url)) - 1]!;
  const client = new Client({ servers: ["a", "b"], openSocket, ...options });
  const news: string[] = [];
  client.on("connected", (url) => news.push(`connected ${url}`));
  client.on("lost", () => news.push("lost"));
  return {
    client,
    news,
    connected: client.connect(),
    ends,
    /** Lets time pass in which no timer fires. */
    sleep(ms: number, stopsSteadyClock: boolean) {
      const { now } = Date;
      t.mock.method(Date, "now", () => now() + ms);
      if (stopsSteadyClock) unseenMs += ms;
    },
    /** The newest connection to this address. */
    end: (url: string) => ends.filter((end) => end.url === url).at(-1)!,
    open: () => ends.filter((end) => end.isOpen).map((end) => end.url),
    wait(ms: number) {
      for (; ms > 0; ms -= 10) t.mock.timers.tick(10);
    },
  };
}
