import { readFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

/** Tests run from `build/test`. */
export const SDK = fileURLToPath(new URL("../..", import.meta.url));
export const REPOSITORY = join(SDK, "../..");

export function readText(path: string): string {
  return readFileSync(join(REPOSITORY, path), "utf8");
}
