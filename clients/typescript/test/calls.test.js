import assert from "node:assert/strict";
import { test } from "node:test";
import { gzipSync } from "node:zlib";
import { OutcomeUnknownError, RefusedError, Tenure } from "tenure-client";
import { DEAD_EDGE, hangUp, ok, problem, scriptedEdge, silence } from "./scripted-edge.js";

const UUID_V7 = /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/;
const counterAt = (edges, options) => new Tenure({ edges, ...options }).object("counter", "a/b é");
const failureOf = (promise) => promise.then(assert.fail, (error) => error);

test("a call is retried under one key, and the next call gets another", async (t) => {
  const edge = await scriptedEdge(t, hangUp, problem(504, "timeout", "unknown"), ok(7));
  const counter = counterAt(edge.url);

  assert.equal(await counter.call("add", { by: 1 }), 7);
  await counter.call("add", { by: 1 });

  const [first, second, third, next] = edge.requests;
  assert.equal(first.url, "/v1/objects/counter/a%2Fb%20%C3%A9/add");
  assert.match(first.key, UUID_V7);
  assert.deepEqual([second.key, third.key, third.body], [first.key, first.key, '{"by":1}']);
  assert.notEqual(next.key, first.key);
});

test("a value that JSON lacks is sent as a host reads it, or is refused", async (t) => {
  const edge = await scriptedEdge(t, ok(1));
  const counter = counterAt(edge.url);

  await counter.call("set", { limits: [NaN, Infinity, -Infinity, 1.5] });
  await counter.read("below", { limit: Infinity });
  await assert.rejects(counter.call("set", { limits: new Map([["a", 1]]) }), TypeError);
  await assert.rejects(counter.call("set", { limits: new Set([1]) }), TypeError);

  assert.equal(edge.requests[0].body, '{"limits":["NaN","Infinity","-Infinity",1.5]}');
  assert.match(edge.requests[1].url, /below\?limit=Infinity$/);
  assert.equal(edge.requests.length, 2);
});

test("a large integer that is a number keeps all its digits", async (t) => {
  const edge = await scriptedEdge(t, ok(1));
  const counter = counterAt(edge.url);

  await counter.call("set", { id: 2 ** 60 });

  assert.equal(edge.requests[0].body, '{"id":1152921504606846976}');
});

test("a new name is asked for in a region", async (t) => {
  const edge = await scriptedEdge(t, ok({ name: "~abc" }));

  assert.equal(await new Tenure({ edges: edge.url }).newName({ home: "b" }), "~abc");
  assert.equal(edge.requests[0].url, "/v1/names");
});

test("dead and frozen edges are passed over, and are not tried by the next call", async (t) => {
  const frozen = await scriptedEdge(t, silence);
  const healthy = await scriptedEdge(t, ok(1));
  const counter = counterAt([DEAD_EDGE, frozen.url, healthy.url], { attemptTimeoutMs: 1_000 });

  await counter.call("add");
  await counter.call("add");

  assert.equal(frozen.requests.filter((request) => request.method === "POST").length, 1);
});

test("the client returns to the nearest edge once that is ready again", async (t) => {
  const near = await scriptedEdge(t, hangUp, ok("near"));
  const far = await scriptedEdge(t, ok("far"));
  const counter = counterAt([near.url, far.url]);
  assert.equal(await counter.call("add"), "far");

  const now = performance.now.bind(performance);
  t.mock.method(performance, "now", () => now() + 10_000);
  while ((await counter.call("add")) === "far");

  assert.equal(near.requests[1].url, "/readyz/edge");
});

for (const [story, answers, expected] of [
  ["a refusal", [problem(413, "too_large", "no")], RefusedError],
  ["overload until the deadline", [problem(429, "overloaded", "no")], OutcomeUnknownError],
  ["a failure that is stored under the key", [problem(500, "object_failed", "no")], RefusedError],
  ["an answer from a node that is no edge", [problem(404, "not_found", "no")], OutcomeUnknownError],
  ["a lost answer, then overload", [hangUp, problem(429, "overloaded", "no")], OutcomeUnknownError],
  [
    "a time-out, then a refusal",
    [problem(504, "timeout", "unknown"), problem(422, "key_expired", "no")],
    OutcomeUnknownError,
  ],
  [
    "a lost answer, then the key's rejection",
    [hangUp, problem(409, "rejected", "no")],
    RefusedError,
  ],
  [
    "a rejection after a call to another object",
    [problem(409, "rejected", "unknown")],
    OutcomeUnknownError,
  ],
  ["a proxy's error", [(response) => response.writeHead(502).end("<html>")], OutcomeUnknownError],
]) {
  test(`${story} ends in ${expected.name}`, async (t) => {
    const edge = await scriptedEdge(t, ...answers);
    // The deadline falls inside a long pause, and so never cuts an attempt short.
    edge.server.prependListener("request", (_, response) => {
      response.setHeader("Retry-After", edge.requests.length < 2 ? "0" : "60");
    });

    const error = await failureOf(counterAt(edge.url).call("add"));

    assert.ok(error instanceof expected, String(error));
    assert.equal(error.key, expected === RefusedError ? undefined : edge.requests[0].key);
    assert.equal(new Set(edge.requests.map((request) => request.key)).size, 1);
  });
}

for (const [status, code] of [
  [400, "bad_request"],
  [403, "forbidden"],
  [404, "unknown_type"],
  [404, "unknown_method"],
]) {
  test(`a proxy repeats an applied call, the copy gets ${code}, and the outcome is unknown`, async (t) => {
    const edge = await scriptedEdge(t, ok(1));
    const proxy = await scriptedEdge(t, async (response) => {
      await counterAt(edge.url).call("add");
      problem(status, code, "no")(response);
    });

    await assert.rejects(counterAt(proxy.url).call("add"), {
      name: "OutcomeUnknownError",
      code,
      message: new RegExp(`^${code}: .*sent it twice`),
    });
    assert.deepEqual([edge.requests.length, proxy.requests.length], [1, 1]);
  });
}

test("a call that never got a connection is refused", async () => {
  const error = await failureOf(counterAt(DEAD_EDGE, { timeoutMs: 4_000 }).call("add"));

  assert.ok(error instanceof RefusedError, String(error));
  assert.equal(error.code, "unreachable");
});

test("a retry waits for as long as Retry-After says", async (t) => {
  const edge = await scriptedEdge(t, problem(429, "overloaded", "no", { "Retry-After": 1 }), ok(1));
  const startMs = performance.now();

  await counterAt(edge.url).call("add");

  assert.ok(performance.now() - startMs >= 1_000);
});

test("aborting is a refusal before the call is sent, and an unknown outcome after", async (t) => {
  const controller = new AbortController();
  const edge = await scriptedEdge(t, () => controller.abort());
  const call = () => counterAt(edge.url).call("add", {}, { signal: controller.signal });

  await assert.rejects(call(), { name: "OutcomeUnknownError", code: "aborted" });
  await assert.rejects(call(), { name: "RefusedError", code: "aborted" });
});

test("a wrong clock makes the client change to keys without a time, but not the caller's", async (t) => {
  const expired = problem(422, "key_expired", "no");
  const edge = await scriptedEdge(t, expired, expired, ok(1));
  const counter = counterAt(edge.url);

  await assert.rejects(counter.call("add", {}, { key: "mine" }), { code: "key_expired" });
  await assert.rejects(counter.call("add"), { name: "OutcomeUnknownError", message: /clock/ });
  assert.equal(edge.requests.length, 2, "the call is not repeated under another key");
  assert.equal(await counter.call("add"), 1);

  assert.doesNotMatch(edge.requests[2].key, UUID_V7);
});

for (const [why, ...answers] of [
  ["a lost answer", hangUp, problem(422, "key_expired", "no")],
  ["a request that was applied", problem(422, "key_expired", "unknown")],
]) {
  test(`a key that has expired after ${why} is not blamed on the clock`, async (t) => {
    const edge = await scriptedEdge(t, ...answers, ok(1));
    const counter = counterAt(edge.url);

    await assert.rejects(counter.call("add"), { code: "key_expired" });
    await counter.call("add");

    assert.match(edge.requests.at(-1).key, UUID_V7);
  });
}

test("a read is a GET, whose failure is a refusal even after a lost answer", async (t) => {
  const edge = await scriptedEdge(t, hangUp, problem(405, "not_read_only", "no"));
  const args = { text: "a+b c", limit: 2, tags: ["x"], absent: undefined };

  await assert.rejects(counterAt(edge.url).read("find", args, { quorum: true }), RefusedError);

  const { method, url, key, headers } = edge.requests[0];
  assert.deepEqual([method, key, headers["tenure-read"]], ["GET", undefined, "quorum"]);
  assert.equal(url.split("?")[1], "text=a%2Bb%20c&limit=2&tags=%5B%22x%22%5D");
});

test("a read names the strings that could pass for JSON", async (t) => {
  const edge = await scriptedEdge(t, ok(1));

  await counterAt(edge.url).read("find", { a: "7", b: 7, c: "true", d: "bob" });
  await counterAt(edge.url).read("find", { b: 7, d: "bob" });

  const marked = edge.requests.map(({ headers }) => headers["tenure-strings"]);
  assert.deepEqual(marked, ["a,c", undefined]);
});

test("a request for a name has no effect, so its failure is a refusal", async (t) => {
  const edge = await scriptedEdge(t, problem(429, "overloaded", "no", { "Retry-After": 60 }));

  await assert.rejects(new Tenure({ edges: edge.url }).newName(), RefusedError);
});

test("a path that a proxy could change is repeated in a header, and a plain one is not", async (t) => {
  const edge = await scriptedEdge(t, ok(1));
  const tenure = new Tenure({ edges: `${edge.url}/prefix` });

  await tenure.object("counter", "ann/../bob").call("add");
  await tenure.object("counter", "/bob").read("get", { of: 1 });
  await tenure.object("counter", "").call("add");
  await tenure.object("counter", "~Bob_7-x").call("add");

  assert.deepEqual(
    edge.requests.map(({ headers }) => headers["tenure-path"]),
    [
      "/v1/objects/counter/ann%2F..%2Fbob/add",
      "/v1/objects/counter/%2Fbob/get",
      "/v1/objects/counter//add",
      undefined,
    ],
  );
});

test("a name that a URL would resolve away is an error", () => {
  assert.throws(() => new Tenure({ edges: DEAD_EDGE }).object("counter", ".."), RangeError);
});

test("a refused token is asked for once more, and the call keeps its key", async (t) => {
  const refusal = problem(401, "unauthenticated", "no");
  const edge = await scriptedEdge(t, refusal, ok(1), refusal);
  let count = 0;
  const counter = counterAt(edge.url, { token: async () => `token-${++count}` });

  assert.equal(await counter.call("add"), 1);
  await assert.rejects(counter.call("add"), {
    name: "OutcomeUnknownError",
    code: "unauthenticated",
  });

  const [first, second] = edge.requests;
  assert.deepEqual([second.headers.authorization, second.key], ["Bearer token-2", first.key]);
  assert.equal(edge.requests.length, 4);
});

test("no token can be had after a lost answer, and the outcome stays unknown", async (t) => {
  const edge = await scriptedEdge(t, hangUp);
  const token = () => (edge.requests.length === 0 ? "first" : new Promise(() => {}));

  await assert.rejects(counterAt(edge.url, { token, timeoutMs: 3_000 }).call("add"), {
    name: "OutcomeUnknownError",
  });
});

test("a read leaves out what is null in JSON, and keeps the text null", async (t) => {
  const edge = await scriptedEdge(t, ok(1));

  await counterAt(edge.url).read("find", {
    a: null,
    b: { toJSON: () => null },
    c: "null",
    d: [null],
  });

  assert.equal(edge.requests[0].url.split("?")[1], "c=null&d=%5Bnull%5D");
});

for (const name of ["Zoë", "日本"]) {
  test(`the header ${name} reaches a handler in UTF-8, and comes back as text`, async (t) => {
    const bytes = Buffer.from(name).toString("latin1");
    const edge = await scriptedEdge(t, (response) =>
      response.writeHead(204, { "Tenure-Handled": "true", "X-Name": bytes }).end(),
    );
    const invoice = new Tenure({ edges: edge.url }).object("invoice", "a");

    const response = await invoice.fetch("/", { headers: { "X-Name": name } });

    assert.equal(edge.requests[0].headers["x-name"], bytes);
    assert.equal(response.headers.get("x-name"), name);
    assert.equal(response.clone().headers.get("x-name"), name);
    assert.equal(new Response(null, response).headers.get("x-name"), bytes, "it can be passed on");
  });
}

test("a handler's compressed body is unpacked, as by any fetch", async (t) => {
  const headers = { "Tenure-Handled": "true", "Content-Encoding": "gzip" };
  const edge = await scriptedEdge(t, (it) => it.writeHead(200, headers).end(gzipSync("whole")));

  const response = await counterAt(edge.url).fetch("/");

  assert.equal(await response.text(), "whole");
  assert.equal(response.headers.get("content-encoding"), "gzip");
});

test("a handler's 407, which an edge sends in a header, is returned", async (t) => {
  const headers = { "Tenure-Handled": "true", "Tenure-Status": "407", "X-Realm": "a" };
  const edge = await scriptedEdge(t, (it) => it.writeHead(403, headers).end("who?"));

  const response = await counterAt(edge.url).fetch("/");

  assert.deepEqual(
    [response.status, response.headers.get("x-realm"), await response.text()],
    [407, "a", "who?"],
  );
  assert.equal(edge.requests[0].headers["sec-fetch-mode"], "cors", "the edge goes by this");
});
