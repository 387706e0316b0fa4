// NoSecondServiceTest runs this against its Kiosk, and gives it EDGE and the two tokens.
import assert from "node:assert/strict";
import { randomBytes, randomUUID } from "node:crypto";
import { after, test } from "node:test";
import { Tenure } from "../../../clients/typescript/dist/index.js";
import { launchChromium } from "./visitor.js";

const { EDGE, TOKEN, ADMIN_TOKEN } = process.env;
const tenure = new Tenure({ edges: EDGE, token: TOKEN });
const browser = await launchChromium();
after(() => browser.close());

test("the client sends and gets bytes, and tells them from text", async () => {
  const kiosk = tenure.object("kiosk", randomUUID());
  const values = [0, 3, 1 << 20].map((size) => new Uint8Array(randomBytes(size)));
  values.push(new Uint8Array(50_000), "AQID", "word ".repeat(50_000));
  const heard = [];
  const subscription = kiosk.subscribe({
    after: 0,
    onEvent: (data) => heard.push(data) === values.length && subscription.close(),
  });

  for (const data of values) {
    const call =
      typeof data === "string"
        ? kiosk.call("say", { text: data })
        : kiosk.call("put", { name: String(data.length), data });
    assert.deepEqual(await call, data);
  }
  await subscription.closed;

  assert.deepEqual(heard, values);
  assert.deepEqual(
    new Uint8Array(await (await kiosk.fetch("/private/3")).arrayBuffer()),
    values[1],
  );
  const webhook = { method: "POST", headers: { Signature: "!" }, body: new Blob(["é"]) };
  assert.equal((await kiosk.fetch("/webhook", webhook)).status, 204);
  assert.equal(await kiosk.read("notes"), "c3a9!");
});

test("a browser's socket is compressed both ways", async () => {
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(`${EDGE}/healthz`);
  const url = `${EDGE.replace("http", "ws")}/v1/objects/kiosk/${randomUUID()}`;
  const text = "wörd ".repeat(50_000);

  const [extensions, value] = await page.evaluate(
    ([url, token, text]) =>
      new Promise((resolve, reject) => {
        const socket = new WebSocket(url, ["tenure", `bearer.${token}`]);
        socket.onclose = reject;
        socket.onopen = () =>
          socket.send(JSON.stringify({ t: "call", id: 1, method: "say", args: { text } }));
        socket.onmessage = ({ data }) =>
          data.includes('"result"') && resolve([socket.extensions, JSON.parse(data).value]);
      }),
    [url, TOKEN, text],
  );

  assert.match(extensions, /permessage-deflate/);
  assert.equal(value, text);
});

test("a page that an object serves can neither read the console's token nor act as its page", async () => {
  const name = randomUUID();
  const html = new TextEncoder().encode("<script>document.title = 'ran'</script>");
  await tenure.object("kiosk", name).call("put", { name: "page", data: html });
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  const probe = async (token) => {
    const attempts = [
      async () => sessionStorage.length,
      async () => localStorage.length,
      () => fetch("/v1/admin/shards", { headers: { Authorization: `Bearer ${token}` } }),
    ];
    return (await Promise.allSettled(attempts.map((it) => it()))).map((it) => it.status);
  };
  await page.goto(`${EDGE}/console`);
  assert.deepEqual(await page.evaluate(probe, ADMIN_TOKEN), Array(3).fill("fulfilled"));

  await page.goto(`${EDGE}/v1/http/kiosk/${name}/shared/page`);

  assert.equal(await page.title(), "ran");
  assert.deepEqual(await page.evaluate(probe, ADMIN_TOKEN), Array(3).fill("rejected"));
});
