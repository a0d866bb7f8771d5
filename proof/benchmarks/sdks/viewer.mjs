// A page in headless Chromium. With `glide` it has an interpolator, as the C library always does,
// and with `draw` it also asks that where to draw every object, 60 times a second.
import { execSync } from "node:child_process";
import { createRequire } from "node:module";

const sdk = new URL("../../../sdk/typescript/", import.meta.url);
const { chromium } = createRequire(sdk)("playwright-core");
const executablePath = process.env.CHROMIUM ?? `${execSync("command -v chromium")}`.trim();
const browser = await chromium.launch({ executablePath, args: ["--allow-file-access-from-files"] });
const page = await browser.newPage();
await page.goto(new URL("LICENSE", sdk).href);

async function view([bundle, mode, server]) {
  const { Client, Interpolator } = await import(bundle);
  const avatar = { id: 1, place: { x: 0, y: 0, z: 0 }, sizeMm: 1 };
  const client = new Client({ servers: [server], avatar });
  let [told, sum] = [0, 0];
  const add = (numbers) => (told++, (sum = (sum + numbers) >>> 0));
  const addState = (it) => add(it.id + it.version + it.place.x + it.rotation.yaw);
  client.on("enter", addState);
  client.on("update", addState);
  client.on("leave", (it) => add(it.id));
  const interpolator = ["glide", "draw"].includes(mode) && new Interpolator(client);
  const draw = (now) => client.objects.forEach((it) => (globalThis.pose = interpolator.poseOf(it.id, now)));
  if (mode === "draw") setInterval(() => draw(performance.now()), 1000 / 60);
  await Promise.all([client.connect(), new Promise((resolve) => client.on("error", resolve))]);
  return `${told} ${sum}`;
}
const bundle = new URL("bundle/meridian.js", sdk).href;
console.log(await page.evaluate(view, [bundle, process.argv[2], process.argv.at(-1)]));
await browser.close();
