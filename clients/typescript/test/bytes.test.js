import assert from "node:assert/strict";
import { test } from "node:test";
import { fromBase64, Tenure } from "tenure-client";
import { hangUp, ok, scriptedEdge } from "./scripted-edge.js";

const wider = new Uint8Array([9, 1, 2, 255, 9]);

for (const json of [undefined, JSON]) {
  test(`bytes of every kind go as base64, with ${json ? "another" : "the usual"} library`, async (t) => {
    const edge = await scriptedEdge(t, ok({ member: "AQL/" }));
    const all = [
      wider.subarray(1, 4),
      wider.slice(1, 4).buffer,
      new DataView(wider.buffer, 1, 3),
      Buffer.from([1, 2, 255]),
    ];

    const result = await new Tenure({ edges: edge.url, json })
      .object("a", "b")
      .call("put", { all });

    assert.deepEqual(JSON.parse(edge.requests[0].body).all, Array(4).fill("AQL/"));
    assert.deepEqual(fromBase64(result.member), wider.slice(1, 4));
  });
}

test("a fetch is retried under one key, until the handler answers with whatever status", async (t) => {
  const handled = (response) => response.writeHead(503, { "Tenure-Handled": "true" }).end("own");
  const edge = await scriptedEdge(t, hangUp, handled);
  const init = {
    method: "PUT",
    body: new URLSearchParams("a=1"),
    headers: { "Idempotency-Key": "k" },
  };

  const response = await new Tenure({ edges: edge.url }).object("a", "b").fetch("/c d?e", init);

  assert.deepEqual([response.status, await response.text()], [503, "own"]);
  assert.deepEqual(
    edge.requests.map(({ method, url, body, key }) => [method, url, body, key]),
    Array(2).fill(["PUT", "/v1/http/a/b/c%20d?e", "a=1", "k"]),
  );
});

test("a form that is sent again has the same bytes, whatever it holds", async (t) => {
  const edge = await scriptedEdge(t, ok(1), ok(1));
  const object = new Tenure({ edges: edge.url }).object("a", "b");
  const text = "Zoë 日本\r\n--tenure-0-form\r\n";
  const body = new FormData();
  body.set("text", text);
  body.set("file", new Blob(["--tenure-1-form--"]), "é.txt");

  await object.fetch("/", { method: "POST", body, key: "k" });
  await object.fetch("/", { method: "POST", body, key: "k" });

  const [first, second] = edge.requests.map((it) => [it.body, it.headers["content-type"]]);
  assert.deepEqual(second, first);
  const form = await new Response(first[0], { headers: { "content-type": first[1] } }).formData();
  assert.deepEqual([form.get("text"), await form.get("file").text()], [text, "--tenure-1-form--"]);
});

test("a fetch cannot lead out of its object", async (t) => {
  const edge = await scriptedEdge(t, ok(1));
  const object = new Tenure({ edges: edge.url }).object("a", "b");

  for (const path of ["/../other/", "/%2e%2e/other/", "other"]) {
    await assert.rejects(object.fetch(path), RangeError);
  }
  assert.deepEqual(edge.requests, []);
});

test("nulls and strings beside large bytes are named, and so are a read's nulls", async (t) => {
  const edge = await scriptedEdge(t, ok(1));
  const object = new Tenure({ edges: edge.url }).object("a", "b");

  await object.call("put", { data: new Uint8Array(800_000), to: null, note: "x", no: undefined });
  await object.read("find", { to: null });

  const [write, read] = edge.requests;
  assert.deepEqual(
    [write.url, write.headers["tenure-nulls"], write.headers["tenure-strings"]],
    ["/v1/objects/a/b/put?note=x", "to", "note,data"],
  );
  assert.equal(read.headers["tenure-nulls"], "to");
});

test("a proxy's page with the status 200 is no result", async (t) => {
  const page = (response) => response.writeHead(200, { "Content-Type": "text/html" }).end("503");
  const edge = await scriptedEdge(t, page, ok(1));

  assert.equal(await new Tenure({ edges: edge.url }).object("a", "b").call("add", {}), 1);
});
