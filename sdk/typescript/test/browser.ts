import { execSync } from "node:child_process";
import type { TestContext } from "node:test";

import { type BrowserContextOptions, chromium, type Page } from "playwright-core";

/** A page of headless Chromium until the test ends, and whatever its scripts throw. */
export async function openPage(
  t: TestContext,
  options?: BrowserContextOptions,
): Promise<{ page: Page; errors: Error[] }> {
  const executablePath = process.env["CHROMIUM"] ?? `${execSync("command -v chromium")}`.trim();
  const args = ["--allow-file-access-from-files"];
  const browser = await chromium.launch({ executablePath, args });
  t.after(() => browser.close());
  const context = await browser.newContext({ ignoreHTTPSErrors: true, ...options });
  const page = await context.newPage();
  const errors: Error[] = [];
  page.on("pageerror", (error) => errors.push(error));
  return { page, errors };
}
