import { spawn } from "node:child_process";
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
  kill(url: string): void;
}

/** Runs `meridian up` until the test ends. Its world is 4 × 4 regions of 256 m. */
export async function startCluster(t: TestContext, servers: number): Promise<Cluster> {
  const folder = mkdtempSync(join(tmpdir(), "meridian-"));
  const args = ["up", "--servers", `${servers}`, "--port", "0", "--data", join(folder, "data")];
  const up = spawn(MERIDIAN, args, { stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(up, "exit");
  t.after(async () => {
    up.kill("SIGINT");
    await exited;
    rmSync(folder, { recursive: true });
  });
  const pids = new Map<string, number>();
  for await (const line of createInterface(up.stdout)) {
    const [, url, pid] = line.match(/(ws:\S+).* pid (\d+)/) ?? [];
    if (url) pids.set(url, Number(pid));
    if (line.startsWith("Ready")) {
      const kill = (url: string) => process.kill(pids.get(url)!, "SIGKILL");
      return { servers: [...pids.keys()], folder, kill };
    }
  }
  throw new Error(`${MERIDIAN} up ended before it was ready`);
}
