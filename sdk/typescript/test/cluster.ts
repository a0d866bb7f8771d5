import { execFileSync, spawn } from "node:child_process";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";

import WebSocket from "ws";

import { Client, type Options, type Socket } from "../src/node.js";
import { REPOSITORY } from "./files.js";

export const MERIDIAN = process.env["MERIDIAN"] ?? join(REPOSITORY, "target/debug/meridian");

export interface Cluster {
  servers: string[];
  /** A folder that goes when the test ends. */
  folder: string;
  kill(url: string, signal?: NodeJS.Signals): void;
  /** Each server's admin port, and the inspector's address on the first, with its token. */
  admins: string[];
  inspector: string;
  /** With `--tls`: the file of the certificate to trust. */
  authority: string;
  /** With `--tls`: runs `meridian token`. */
  mint(...args: string[]): string;
  /** With `--tls`: the same token, but expiring in about this long. */
  shorten(token: string, seconds: number): string;
  /** The index of the server that runs this avatar's view, or -1. */
  viewOf(avatar: number): Promise<number>;
}

/** Runs `meridian up` until the test ends. Its world is 4 × 4 regions of 256 m. */
export async function startCluster(
  t: TestContext,
  servers: number,
  ...more: string[]
): Promise<Cluster> {
  const folder = mkdtempSync(join(tmpdir(), "meridian-"));
  const args = ["up", "--servers", `${servers}`, "--port", "0", "--data", join(folder, "data")];
  const up = spawn(MERIDIAN, [...args, ...more], { stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(up, "exit");
  t.after(async () => {
    up.kill("SIGINT");
    await exited;
    rmSync(folder, { recursive: true });
  });
  const pids = new Map<string, number>();
  const admins: string[] = [];
  let [authority, key, inspector] = ["", "", ""];
  for await (const line of createInterface(up.stdout)) {
    const [, url, pid] = line.match(/(wss?:\S+).* pid (\d+)/) ?? [];
    if (url) pids.set(url, Number(pid));
    admins.push(...(line.match(/(?<= admin )http\S+/) ?? []));
    inspector = line.match(/http\S+#\S+/)?.[0] ?? inspector;
    authority = line.match(/Clients trust (\S+),/)?.[1] ?? authority;
    key = line.match(/--token-key (\S+)/)?.[1] ?? key;
    if (line.startsWith("Ready")) {
      const mint = (...args: string[]) =>
        `${execFileSync(MERIDIAN, ["token", "--token-key", key, "--world", "town", ...args])}`.trim();
      const kill = (url: string, signal = "SIGKILL") => process.kill(pids.get(url)!, signal);
      const shorten = (token: string, seconds: number) => withLife(token, seconds, key);
      const viewOf = (avatar: number) => findView(avatar, admins, inspector.split("#")[1]!);
      const servers = [...pids.keys()];
      return { servers, folder, kill, admins, inspector, authority, mint, shorten, viewOf };
    }
  }
  throw new Error(`${MERIDIAN} up ended before it was ready`);
}

/** A client that is connected until the test ends. */
export async function connectTo(t: TestContext, { servers }: Cluster, options: Partial<Options>) {
  const client = new Client({ servers, ...options });
  t.after(() => client.close());
  await client.connect();
  return client;
}

/** The options of a client that gets one connection, to `url`. Any other that it dials never opens. */
export function oneConnectionTo(url: string): Pick<Options, "servers" | "openSocket"> {
  const sockets = [new WebSocket(url) as Socket].values();
  const dead = { binaryType: "", send() {}, close() {}, addEventListener() {} };
  return { servers: [url], openSocket: () => sockets.next().value ?? dead };
}

function withLife(token: string, seconds: number, keyFile: string): string {
  const [header, claims] = token.split(".");
  const exp = Math.ceil(Date.now() / 1000) + seconds;
  const shortened = { ...JSON.parse(`${Buffer.from(claims!, "base64url")}`), exp };
  const signed = `${header}.${Buffer.from(JSON.stringify(shortened)).toString("base64url")}`;
  const secret = readFileSync(keyFile, "utf8").trim();
  return `${signed}.${createHmac("sha256", secret).update(signed).digest("base64url")}`;
}

async function findView(avatar: number, admins: string[], token: string): Promise<number> {
  const headers = { authorization: `Bearer ${token}` };
  const answers = admins.map(async (admin) =>
    (await fetch(`${admin}/inspector/api/objects/${avatar}`, { headers })).json(),
  );
  return (await Promise.all(answers)).findIndex((answer) => answer.is_viewer);
}
