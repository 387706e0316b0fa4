// SurroundingsTest runs this against examples/shop, on a cluster with TLS and tokens.
// Usage: EDGES=URL,URL,URL CERTIFICATES=DIR TENURE_TOKEN=… node shop.test.js
import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Tenure } from "../../../clients/typescript/dist/index.js";
import { startNginx } from "./nginx.js";

const { EDGES, CERTIFICATES, TENURE_TOKEN } = process.env;

/** Posts as a provider does: with no token, and again for as long as the receiver is busy. */
async function report(t, url, body, secret) {
  const headers = { "X-Signature": createHmac("sha256", secret).update(body).digest("hex") };
  for (;;) {
    const { status } = await fetch(url, { method: "POST", headers, body });
    if (![429, 503, 504].includes(status)) return status;
    await setTimeout(200, undefined, { signal: t.signal });
  }
}

test("a signed webhook pays an order, and nothing else does", { timeout: 200_000 }, async (t) => {
  const proxy = await startNginx(t, { edges: EDGES.split(","), certificates: CERTIFICATES });
  const tenure = new Tenure({ edges: proxy, token: TENURE_TOKEN, timeoutMs: 90_000 });
  const order = tenure.object("order", "zoë-1");
  await tenure.object("payment-hook", "main").call("open");
  await tenure.object("product", "tea").call("restock", { units: 2, priceCents: 450 });
  assert.equal(await order.call("checkOut", { cart: { tea: 2 } }), 900);
  const hooks = `${proxy}/v1/http/payment-hook`;
  // The signature holds only if these very bytes arrive.
  const body = '{ "cents": 900,\r\n  "order": "zoë-1", "id": "p1" }\n';

  assert.equal(await report(t, `${hooks}/main/webhook`, body, "guess"), 401);
  assert.equal(await report(t, `${hooks}/main/private`, body, "s3cret"), 401);
  assert.equal(await report(t, `${hooks}/unopened/webhook`, body, "s3cret"), 404);
  await assert.rejects(order.call("pay", { payment: JSON.parse(body) }), {
    code: "unknown_method",
  });
  assert.equal(await order.read("status"), "RESERVED");

  assert.equal(await report(t, `${hooks}/main/webhook`, body, "s3cret"), 204);
  while ((await order.read("status")) !== "PAID") {
    await setTimeout(100, undefined, { signal: t.signal });
  }
});
