// Five Chromium pages with tldraw's own client draw in one room, while its owner is killed again and
// again. It starts a cluster of its own, and needs `npm run build` first.

import assert from "node:assert/strict";
import { execSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import path from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

const KILLS = Number(process.env.KILLS ?? 5);
const PORT = process.env.PORT ?? "7400";
/** It only decides how soon a broken test fails. */
const PATIENCE_MS = 120_000;

const root = path.resolve("../..");
const data = mkdtempSync(path.join(tmpdir(), "tldraw-"));
const children = [];
let nodes, browser, pages;

function start([program, ...args], stdio = "ignore") {
  children.push(spawn(program, args, { cwd: root, stdio }));
  return children.at(-1);
}

async function until(what, condition) {
  for (const end = Date.now() + PATIENCE_MS; ; await sleep(200)) {
    const value = await condition();
    if (value) {
      return value;
    }
    assert.ok(Date.now() < end, `waited in vain for ${what}`);
  }
}

before(async () => {
  const types = { ".html": "text/html", ".js": "text/javascript", ".css": "text/css" };
  pages = createServer(({ url }, response) => {
    const file = url.startsWith("/main.") ? path.basename(url) : "index.html";
    response.setHeader("content-type", types[path.extname(file)]);
    response.end(readFileSync(path.join("dist/page", file)));
  }).listen(0, "127.0.0.1");
  await once(pages, "listening");

  const app = path.resolve("dist/objects.zip");
  const allowance = `--node-option=--allow-origin=${origin()}`;
  const options = ["--port", PORT, "--hosts", "1", allowance, "--app", app];
  start(["./tenure", "dev", "--data", data, ...options], ["ignore", "ignore", "inherit"]);
  const listing = path.join(data, "cluster.json");
  await until("the cluster", () => existsSync(listing));
  ({ nodes } = JSON.parse(readFileSync(listing)));

  const executablePath = execSync("command -v chromium || command -v chromium-browser");
  browser = await chromium.launch({ executablePath: executablePath.toString().trim() });
});

after(async () => {
  await browser?.close();
  pages?.close();
  const running = children.filter((child) => child.exitCode === null && !child.signalCode);
  running.forEach((child) => child.kill());
  await Promise.all(running.map((child) => once(child, "exit")));
  rmSync(data, { recursive: true });
});

const origin = () => `http://127.0.0.1:${pages.address().port}`;
const edges = () => nodes.filter((node) => node.roles.includes("edge"));

async function openViewer(number, room = "test") {
  const page = await browser.newPage({ viewport: { width: 800, height: 600 } });
  page.setDefaultTimeout(PATIENCE_MS);
  // tldraw fetches its fonts, icons and translations from its makers.
  await page.route(
    ({ hostname }) => hostname !== "127.0.0.1",
    (route) => route.fulfill({ json: {}, headers: { "access-control-allow-origin": "*" } }),
  );
  page.sockets = 0;
  page.on("websocket", () => page.sockets++);
  const query = new URLSearchParams({ edge: edges()[number % edges().length].url, room });
  await page.goto(`${origin()}/?${query}`);
  await page.waitForFunction(() => window.editor);
  return page;
}

const shapesOn = (page) => page.evaluate(() => [...window.editor.getCurrentPageShapeIds()].sort());

async function killOwner() {
  const place = await fetch(`${edges()[0].url}/v1/admin/objects/drawing/test`);
  const { owner } = await place.json();
  const node = nodes.find(({ id }) => id === owner);
  process.kill(node.pid, "SIGKILL");
  await sleep(500);
  node.pid = start(node.command).pid;
  await until(`${owner} to be back`, async () => (await fetch(`${node.url}/readyz`).catch(() => {}))?.ok);
}

test("five viewers all end with every shape, while the owner is killed again and again", async (t) => {
  const viewers = await Promise.all([0, 1, 2, 3, 4].map((number) => openViewer(number)));

  await viewers[0].keyboard.press("r");
  await viewers[0].mouse.move(300, 200);
  await viewers[0].mouse.down();
  await viewers[0].mouse.move(400, 300, { steps: 5 });
  await viewers[0].mouse.up();
  const made = await shapesOn(viewers[0]);
  assert.equal(made.length, 1);

  let isDrawing = true;
  const drawing = viewers.map(async (page, number) => {
    for (let count = 0; isDrawing; count++) {
      const id = `shape:${number}-${count}`;
      // They lie outside the window, since painting them would take all the time.
      await page.evaluate((id) => void window.editor.createShape({ id, type: "geo", x: 9000 }), id);
      made.push(id);
      await sleep(250);
    }
  });
  const allSee = (what, ids) =>
    until(what, async () => {
      const seen = (await Promise.all(viewers.map(shapesOn))).map((shapes) => new Set(shapes));
      return seen.every((shapes) => ids.every((id) => shapes.has(id)));
    });
  try {
    for (let kill = 1; kill <= KILLS; kill++) {
      await sleep(1000);
      await allSee(`the shapes before kill ${kill}`, [...made]);
      await killOwner();
    }
  } finally {
    isDrawing = false;
    await Promise.all(drawing);
  }

  await allSee("the last shapes", made);
  await killOwner();
  for (const page of [...viewers, await openViewer(5)]) {
    assert.deepEqual(await shapesOn(page), made.toSorted());
  }
  t.diagnostic(`${made.length} shapes, ${KILLS + 1} kills, sockets ${viewers.map((it) => it.sockets)}`);
});

/** Pastes noise of about 3 MB, which does not compress. */
function pastePhoto(page) {
  return page.evaluate(async () => {
    const noise = new ImageData(1000, 1000);
    noise.data.forEach((_, at) => (noise.data[at] = at % 4 === 3 ? 255 : Math.random() * 256));
    const canvas = new OffscreenCanvas(noise.width, noise.height);
    canvas.getContext("2d").putImageData(noise, 0, 0);
    const file = new File([await canvas.convertToBlob()], "noise.png", { type: "image/png" });
    await window.editor.putExternalContent({ type: "files", files: [file] });
    return file.size;
  });
}

/** The sizes of the drawing's photos, as far as the page can load and decode them. */
function photosOn(page) {
  return page.evaluate(async () => {
    const sizes = [];
    for (const { id } of window.editor.getAssets().filter((asset) => asset.props.src)) {
      const file = await (await fetch(await window.editor.resolveAssetUrl(id, {}))).blob();
      await createImageBitmap(file);
      sizes.push(file.size);
    }
    return sizes.sort();
  });
}

test("photos are more than a drawing may hold, and a newcomer sees them all", async () => {
  const author = await openViewer(0, "photos");
  const sizes = [];
  while (sizes.length < 7) {
    sizes.push(await pastePhoto(author));
  }

  const newcomer = await openViewer(1, "photos");
  await until("the photos", async () => (await photosOn(newcomer)).length === sizes.length);
  assert.deepEqual(await photosOn(newcomer), sizes.sort());
  await newcomer.waitForFunction(() => document.querySelector("img.tl-image")?.naturalWidth === 1000);
  assert.deepEqual([author.sockets, newcomer.sockets], [1, 1]);
});

test("a shape is too large, and only its author is thrown out", async () => {
  const [author, other] = await Promise.all([0, 1].map((number) => openViewer(number, "large")));
  const draw = (page, id, bytes) =>
    page.evaluate(
      ([id, bytes]) => void window.editor.createShape({ id, type: "geo", meta: { text: "x".repeat(bytes) } }),
      [id, bytes],
    );

  await draw(author, "shape:large", 3_000_000);
  await author.waitForSelector(".tl-error-boundary");
  await draw(other, "shape:small", 1);

  const newcomer = await openViewer(2, "large");
  await until("the small shape", async () => (await shapesOn(newcomer)).length > 0);
  assert.deepEqual(await shapesOn(newcomer), ["shape:small"]);
  assert.deepEqual([author.sockets, other.sockets], [1, 1]);
});
