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

/** Those of some panels that overlap or can't be scrolled to, in windows of a few small sizes. */
export async function hiddenPanels(page: Page, selector: string): Promise<string[]> {
  const [usual, hidden] = [page.viewportSize()!, [] as string[]];
  for (const [width, height] of [
    [375, 667],
    [700, 900],
    [844, 390],
    [1000, 560],
  ] as const) {
    await page.setViewportSize({ width, height });
    const found = await page.locator(selector).evaluateAll((panels) => {
      const boxes = panels.map((it) => it.getBoundingClientRect());
      const scrolls = getComputedStyle(document.documentElement).overflowY !== "hidden";
      const isHidden = (a: DOMRect) =>
        a.width < 100 ||
        a.left < 0 ||
        a.right > innerWidth ||
        (a.bottom > innerHeight && !scrolls) ||
        boxes.some(
          (b) =>
            a !== b && a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom,
        );
      return panels.filter((_, at) => isHidden(boxes[at]!)).map((it) => it.id || it.tagName);
    });
    hidden.push(...found.map((name) => `${name} at ${width} × ${height}`));
  }
  await page.setViewportSize(usual);
  return hidden;
}
