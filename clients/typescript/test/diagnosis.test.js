// What a subscription does when its socket does not open.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Tenure } from "tenure-client";
import { WebSocketServer } from "ws";
import { DEAD_EDGE, ok, problem, scriptedEdge } from "./scripted-edge.js";

const chatAt = (edges, options) =>
  new Tenure({ edges, heartbeatMs: 300, ...options }).object("chat", "x");

/** An edge that takes a socket if `accepts` says so, and sends it a hello and then an event. */
async function choosyEdge(t, accepts, answerProbe = problem(404, "unknown_method", "no")) {
  const edge = await scriptedEdge(t, (response) =>
    (response.req.url === "/healthz/socket" ? ok("") : answerProbe)(response),
  );
  const sockets = new WebSocketServer({
    server: edge.server,
    verifyClient: ({ req }) => accepts(req),
  });
  let seq = 0;
  sockets.on("connection", (socket, request) => {
    if (request.url !== "/healthz/socket") {
      socket.send(JSON.stringify({ t: "hello", seq }));
      socket.send(JSON.stringify({ t: "event", seq: ++seq }));
    }
    socket.close(4401);
  });
  return edge.url;
}

function tokenFor(seconds) {
  const claims = JSON.stringify({ exp: Math.floor(Date.now() / 1000) + seconds });
  return `header.${Buffer.from(claims).toString("base64url")}.signature`;
}

test("a subscription says why it cannot connect, and goes on trying", async () => {
  const problems = [];

  const subscription = chatAt(DEAD_EDGE).subscribe({
    onProblem: ({ code }) => problems.push(code) === 2 && subscription.close(),
  });
  await subscription.closed;

  assert.deepEqual(problems, ["unreachable", "unreachable"]);
});

test("requests get through and no socket ever does, so the subscription ends", async (t) => {
  const edge = await choosyEdge(t, () => false);

  await assert.rejects(chatAt(edge).subscribe({}).closed, { code: "no_websocket" });
});

test("an edge that is only too busy for the socket is waited for", async (t) => {
  let attempts = 0;
  const edge = await choosyEdge(t, ({ url }) => url === "/healthz/socket" || ++attempts > 7);

  const subscription = chatAt(edge).subscribe({ onEvent: () => subscription.close() });
  await subscription.closed;

  assert.ok(attempts > 7);
});

test("a proxy's 404 ends only a subscription that has never connected", async (t) => {
  let sockets = 0;
  const problems = [];
  const noRoute = (response) => response.writeHead(404).end("404 page not found");
  const edge = await choosyEdge(t, () => [2, 6].includes(++sockets), noRoute);
  await assert.rejects(chatAt(edge).subscribe({}).closed, { code: "unreachable" });

  const subscription = chatAt(edge, { heartbeatMs: 30_000 }).subscribe({
    onProblem: ({ status, retryable }) => problems.push([status, retryable]),
    onEvent: (_, seq) => seq === 2 && subscription.close(),
  });
  await subscription.closed;

  assert.deepEqual(problems, Array(3).fill([404, true]));
});

for (const [story, seconds, isRenewed] of [
  ["a token whose key is withdrawn is tried until the application has another", 3600, true],
  ["an application that keeps handing out an expired token is told so", -1, false],
]) {
  test(story, async (t) => {
    const old = tokenFor(seconds);
    let [sockets, problems] = [0, 0];
    const accepts = ({ headers }) =>
      ++sockets === 1 || !headers["sec-websocket-protocol"].includes(old);
    const edge = await choosyEdge(t, accepts, problem(401, "unauthenticated", "no"));
    const token = () => (problems < 4 ? old : "renewed");

    const subscription = chatAt(edge, { token, heartbeatMs: 30_000 }).subscribe({
      onProblem: () => problems++,
      onEvent: (_, seq) => seq === 2 && subscription.close(),
    });

    const ending = await subscription.closed.catch((error) => error.code);
    assert.deepEqual([ending, problems], isRenewed ? [undefined, 4] : ["unauthenticated", 1]);
  });
}
