// ConsoleTest runs this against a cluster with security on, and gives it EDGE and the two tokens.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, test } from "node:test";
import { launchChromium } from "./visitor.js";

const { EDGE, TOKEN, ADMIN_TOKEN } = process.env;
const browser = await launchChromium();
after(() => browser.close());

const sees = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const press = (page, name) => page.getByRole("button", { name, exact: true }).click();

async function signIn(page, token) {
  await page.getByLabel("Admin token").fill(token);
  await press(page, "Sign in");
}

async function open(t, token) {
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  page.setDefaultTimeout(60_000);
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  t.after(async () => {
    await page.close();
    assert.deepEqual(errors, []);
  });
  await page.goto(`${EDGE}/console`);
  await signIn(page, token);
  return page;
}

async function lookUp(page, type, name) {
  await page.getByLabel("Type").fill(type);
  await page.getByLabel("Name or prefix").fill(name);
  await press(page, "Look up");
}

const call = (page, type, name, method, data) =>
  page.request.post(`${EDGE}/v1/objects/${type}/${encodeURIComponent(name)}/${method}`, {
    headers: { Authorization: `Bearer ${TOKEN}` },
    data,
  });

/** Returns the response's headers, which name the counter's owner and epoch. */
async function increment(page, name) {
  const response = await call(page, "counter", name, "add", { by: 1 });
  assert.equal(response.status(), 200);
  return response.headers();
}

test("only an admin token opens the console, and the page does not keep it", async (t) => {
  const page = await open(t, TOKEN);
  await sees(page, "#sign-in-error", "refused");
  assert.equal(await page.locator("#nodes tr").count(), 0);

  await signIn(page, ADMIN_TOKEN);
  await sees(page, "#nodes tr", /b-node-1.*ready/);
  await sees(page, "#regions", "Region c");
  await sees(page, "#groups tr", /shard.*healthy/);

  await page.reload();
  await sees(page, "#sign-in", "needs an admin token");
});

test("calls show up in the rate, the waits, the methods and the hottest objects", async (t) => {
  const page = await open(t, ADMIN_TOKEN);
  const name = `hot/${randomUUID()}`;
  const seen = Promise.all([
    sees(page, "#rate", /^[1-9]/),
    sees(page, "#wait", /[0-9] ms/),
    sees(page, "#methods", "counter.add"),
    press(page, `counter/${name}`),
  ]);
  let isWaiting = true;
  seen.catch(() => {}).then(() => (isWaiting = false));
  let calls = 0;
  for (; isWaiting; calls++) {
    await increment(page, name);
  }
  await seen;
  await sees(page, "#object h3", `counter/${name}`);

  await lookUp(page, "counter", name);
  await sees(page, "#state tbody tr", new RegExp(`cell${calls}$`));
});

test("a quarantined object shows its state, and the operator ends its quarantine", async (t) => {
  const page = await open(t, ADMIN_TOKEN);
  const name = randomUUID();
  const glutton = async (method, data) =>
    (await call(page, "glutton", name, method, data)).status();
  assert.equal(await glutton("store", { food: "<img src=x>", times: 1 }), 200);
  for (const method of ["gulp", "gulp", "gulp", "eat"]) {
    assert.equal(await glutton(method, {}), 500);
  }

  await lookUp(page, "glutton", name);
  await sees(page, "#object", /for up to \d+ s.*ran out of memory/);
  await sees(page, "#state tbody tr", 'larder mapfood"<img src=x>"');
  await press(page, "End quarantine");

  await sees(page, "#object", /Quarantinedno$/);
  assert.equal(await glutton("eat", {}), 200);
});

test("objects are listed in pages and looked up, and their names stay text", async (t) => {
  const page = await open(t, ADMIN_TOKEN);
  const prefix = `${randomUUID()} +&`;
  await Promise.all(Array.from({ length: 20 }, (_, i) => increment(page, `${prefix}${i}`)));
  const hostile = `${prefix}z<img src=x onerror="alert(1)">/?#%é`;
  const headers = await increment(page, hostile);

  await page.getByLabel("Type").fill("counter");
  await page.getByLabel("Name or prefix").fill(prefix);
  await press(page, "List");
  await press(page, "Next page");
  await press(page, hostile);
  await sees(page, "#object h3", `counter/${hostile}`);
  await sees(page, "#object", `Owner${headers["tenure-owner"]}Epoch${headers["tenure-epoch"]}Home`);
  assert.equal(await page.locator("img").count(), 0);
  await assert.rejects(
    page.evaluate(() => (document.body.innerHTML = "<b>")),
    /TrustedHTML/,
  );

  await press(page, "Look up");
  await sees(page, "#object", "No object has this name");
});

// Other tests share this cluster, so the trouble is edited into its real answers.
test("trouble is shown first, and stale data is marked", async (t) => {
  const page = await open(t, ADMIN_TOKEN);
  await page.route("**/v1/admin/status", async (route) => {
    const json = await (await route.fetch()).json();
    Object.assign(
      json.nodes.find((node) => node.id === "c-node-1"),
      { alive: false, silentSeconds: 7 },
    );
    await route.fulfill({ json: { ...json, ok: false, problems: ["<i>It is silent.</i>"] } });
  });
  const harm = { strikes: 3, reason: "<u>too slow</u>", quarantineSeconds: 42 };
  await page.route("**/v1/admin/objects/counter/x", async (route) => {
    await route.fulfill({ json: { owner: null, epoch: 9, home: "a", shard: 4, harm } });
  });

  await sees(page, "#problems li", "<i>It is silent.</i>");
  await sees(page, "#verdict", "Needs attention");
  await sees(page, "#regions", /Region c\s*down/);
  await sees(page, "#groups", "1 replica silent");
  await page.getByLabel("Filter nodes and groups").fill("-node-");
  await sees(page, "#nodes tbody tr:first-child", /c-node-1.*silent for 7 s/);
  await lookUp(page, "counter", "x");
  await sees(page, "#object", /for up to 42 s.*<u>too slow<\/u>/);

  await page.route("**/v1/admin/status", (route) => route.abort());
  await sees(page, "#verdict", "No answer from this node");
  await page.locator("main.stale").waitFor();
});
