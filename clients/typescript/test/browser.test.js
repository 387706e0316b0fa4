// A browser may have sent a request twice, and shows only the second answer.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Tenure } from "tenure-client";
import { ok, problem, scriptedEdge } from "./scripted-edge.js";

Object.defineProperty(globalThis, "navigator", { value: { userAgent: "Mozilla/5.0" } });

const counterAt = (edge) => new Tenure({ edges: edge.url }).object("counter", "x");

for (const [status, code, name] of [
  [429, "overloaded", "OutcomeUnknownError"],
  [503, "unavailable", "OutcomeUnknownError"],
  [401, "unauthenticated", "OutcomeUnknownError"],
  [409, "rejected", "RefusedError"],
  [413, "too_large", "RefusedError"],
]) {
  test(`in a browser, ${code} ends in ${name}`, async (t) => {
    const headers = status === 401 ? {} : { "Retry-After": 60 };
    const edge = await scriptedEdge(t, problem(status, code, "no", headers));

    await assert.rejects(counterAt(edge).call("add"), { name, code });
  });
}

test("in a browser, a call whose key has expired is not sent again under another", async (t) => {
  const edge = await scriptedEdge(t, problem(422, "key_expired", "no"), ok(1));
  const counter = counterAt(edge);

  await assert.rejects(counter.call("add"), { name: "OutcomeUnknownError" });
  await counter.call("add");

  assert.equal(edge.requests.length, 2);
  assert.doesNotMatch(edge.requests[1].key, /^.{8}-.{4}-7/, "the next key does not use the clock");
});
