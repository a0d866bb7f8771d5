import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";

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
      return { servers: [...pids.keys()], folder, kill, admins, inspector, authority, mint };
    }
  }
  throw new Error(`${MERIDIAN} up ended before it was ready`);
}
