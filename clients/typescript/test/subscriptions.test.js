import assert from "node:assert/strict";
import { test } from "node:test";
import { Tenure } from "tenure-client";
import { DEAD_EDGE, problem, scriptedEdge, socketEdge } from "./scripted-edge.js";

const chatAt = (edges) => new Tenure({ edges, heartbeatMs: 500 }).object("chat", "lobby");
const hello = (seq) => ({ t: "hello", seq, id: "me" });
const event = (seq) => ({ t: "event", seq, data: `text ${seq}` });

test("a subscription resumes after the hello, event or reset that it last saw", async (t) => {
  const thenClose =
    (...frames) =>
    (send, socket) => {
      frames.forEach(send);
      socket.close(1013);
    };
  const edge = await socketEdge(
    t,
    thenClose(hello(4)),
    thenClose(hello(4), event(5)),
    thenClose(hello(5), { t: "reset", seq: 90 }),
    thenClose(hello(90), event(91), event(92)),
  );
  const seen = [];

  const subscription = chatAt([DEAD_EDGE, edge.url]).subscribe({
    onReset: (seq) => seen.push(`reset ${seq}`),
    onEvent: (data, seq) => seen.push(data) && seq === 91 && subscription.close(),
  });
  await subscription.closed;

  assert.deepEqual(seen, ["text 5", "reset 90", "text 91"]);
  const queries = edge.urls.map((url) => url.split("?")[1]);
  assert.deepEqual(queries, [
    undefined,
    "after=4&generation=0",
    "after=5&generation=0",
    "after=90&generation=0",
  ]);
});

test("a restored cluster's generation is named only once its reset has arrived", async (t) => {
  const restoredHello = { ...hello(15), generation: 7 };
  const edge = await socketEdge(
    t,
    (send, socket) => {
      send(restoredHello);
      socket.close(1013);
    },
    (send) => [restoredHello, { t: "reset", seq: 20 }].forEach(send),
    (send) => [{ ...hello(21), generation: 7 }, event(22)].forEach(send),
  );
  const chat = chatAt(edge.url);

  const stale = chat.subscribe({ after: 15, onReset: () => stale.close() });
  await stale.closed;
  const reloaded = chat.subscribe({
    after: 21,
    generation: stale.generation,
    onEvent: () => reloaded.close(),
  });
  await reloaded.closed;

  const queries = edge.urls.filter((url) => url.includes("?")).map((url) => url.split("?")[1]);
  assert.deepEqual(queries, ["after=15", "after=15&generation=0", "after=21&generation=7"]);
});

test("a silent edge is left, and the presence is sent again to the next", async (t) => {
  const frozen = await socketEdge(t, (send) => send(hello(0)));
  const healthy = await socketEdge(t, (send, socket) => {
    send(hello(0));
    socket.on("message", (text) => {
      send({ t: "presence", count: 1, peers: { me: JSON.parse(text).data } });
    });
  });
  const seen = [];

  const subscription = chatAt([frozen.url, healthy.url]).subscribe({
    onConnection: (edge) => seen.push(edge),
    onPresence: ({ id, peers }) => seen.push(peers[id]) && subscription.close(),
  });
  subscription.setPresence({ x: 1 });
  await subscription.closed;

  assert.deepEqual(seen, [frozen.url, null, healthy.url, { x: 1 }]);
});

test("an edge offers changes of presence, and the handler still gets whole views", async (t) => {
  const edge = await socketEdge(t, (send, socket) => {
    send({ ...hello(0), changes: true });
    send({ t: "presence", count: 3, peers: { me: null, ann: 1, bob: 2 } });
    socket.on("message", (text) => {
      if (JSON.parse(text).t === "changes") {
        send({ t: "changes", count: 3, gone: ["bob"], changed: { ann: 5, eve: null } });
        send({ t: "presence", count: 1, peers: { me: 7 } });
      }
    });
  });
  const seen = [];

  const subscription = chatAt(edge.url).subscribe({
    onPresence({ count, peers }) {
      seen.push({ ...peers });
      delete peers.me;
      if (count === 1) subscription.close();
    },
  });
  await subscription.closed;

  assert.deepEqual(seen.slice(-2), [{ me: null, ann: 5, eve: null }, { me: 7 }]);
});

test("a quiet edge that answers pings is kept", async (t) => {
  let pings = 0;
  const edge = await socketEdge(t, (send, socket) => {
    send(hello(0));
    socket.on("message", () => send(++pings < 3 ? { t: "pong" } : event(1)));
  });

  const subscription = chatAt(edge.url).subscribe({ onEvent: () => subscription.close() });
  await subscription.closed;

  assert.equal(edge.urls.length, 1);
});

test("a reset that nobody handles ends the subscription", async (t) => {
  const edge = await socketEdge(t, (send) => [hello(1), { t: "reset", seq: 9 }].forEach(send));

  await assert.rejects(chatAt(edge.url).subscribe({ after: 1, onEvent() {} }).closed, /missed/);
});

test("a lasting refusal ends the subscription with its reason", async (t) => {
  const edge = await scriptedEdge(t, problem(404, "unknown_type", "no"));

  await assert.rejects(chatAt(edge.url).subscribe({}).closed, { code: "unknown_type" });
});

test("only a second refused token in a row ends the subscription", async (t) => {
  const refusal = problem(401, "unauthenticated", "no");
  const probes = [refusal, problem(404, "unknown_method", "no"), refusal, refusal];
  const edge = await scriptedEdge(t, (response) =>
    response.req.url.endsWith("/-") ? probes.shift()(response) : refusal(response),
  );

  await assert.rejects(chatAt(edge.url).subscribe({}).closed, { code: "unauthenticated" });

  assert.equal(probes.length, 0);
});

test("a subscription that begins after its token's key was withdrawn awaits the next token", async (t) => {
  const refusal = problem(401, "unauthenticated", "no");
  const probes = [refusal, refusal, refusal, problem(403, "forbidden", "no")];
  const edge = await socketEdge(t, (send) => send(hello(3)));
  const token = () => `e30.${Buffer.from('{"exp":9999999999}').toString("base64url")}.x`;
  const chat = new Tenure({ edges: edge.url, token }).object("chat", "x");
  const first = chat.subscribe({ onConnection: () => first.close() });
  await first.closed;

  edge.server.removeAllListeners("upgrade").removeAllListeners("request");
  edge.server.on("request", ({ url }, response) =>
    (url.endsWith("/-") ? probes.shift() : refusal)(response),
  );

  await assert.rejects(chat.subscribe({}).closed, { code: "forbidden" });
});

test("a token expires, and the subscription resumes at the same edge with a new one", async (t) => {
  const offers = [];
  const edge = await socketEdge(
    t,
    (send, socket) => [send(hello(3)), socket.close(4401)],
    (send, _, request) => {
      offers.push(request.headers["sec-websocket-protocol"].split(/, ?/));
      [hello(3), event(4)].forEach(send);
    },
  );
  const other = await socketEdge(t, (send) => [hello(3), event(4)].forEach(send));
  let count = 0;
  const tenure = new Tenure({ edges: [edge.url, other.url], token: () => `t${++count}` });

  const subscription = tenure
    .object("chat", "x")
    .subscribe({ onEvent: () => subscription.close() });
  await subscription.closed;

  assert.deepEqual(offers, [["tenure", "bearer.t2", "tenure.binary"]]);
});

test("an object's messages are delivered, and its refusal ends the subscription", async (t) => {
  const error = { code: "rejected", detail: "goodbye", rejection: { code: "kicked", data: null } };
  const edge = await socketEdge(t, (send, socket) => {
    [hello(0), { t: "message", data: "psst" }, { t: "refused", error }].forEach(send);
    socket.close(4409);
  });
  const seen = [];

  const subscription = chatAt([edge.url]).subscribe({
    parameters: { name: "a&b" },
    onMessage: (data) => seen.push(data),
  });

  await assert.rejects(subscription.closed, (e) => e.problem.rejection.code === "kicked");
  assert.deepEqual(seen, ["psst"]);
  assert.deepEqual(
    edge.urls.map((url) => url.split("?")[1]),
    ["name=a%26b"],
  );
});

test("messages count as missed when the edge says so, and after a reconnection", async (t) => {
  const message = (data) => ({ t: "message", data });
  const edge = await socketEdge(
    t,
    (send, socket) => {
      [hello(0), message(1), { t: "missed" }, message(3)].forEach(send);
      socket.close(1013);
    },
    (send) => [hello(0), message(5)].forEach(send),
  );
  const seen = [];

  const subscription = chatAt([edge.url]).subscribe({
    onMessage: (data) => seen.push(data) && data === 5 && subscription.close(),
    onMissedMessages: () => seen.push("missed"),
  });
  await subscription.closed;

  assert.deepEqual(seen, [1, "missed", 3, "missed", 5]);
});

test("a parameter that the edge would take for itself is refused", () => {
  const subscribe = () =>
    chatAt(DEAD_EDGE)
      .subscribe({ parameters: { after: "lunch" } })
      .close();

  assert.throws(subscribe, RangeError);
});

test("a parameter may not have the name of a token", () => {
  const subscribe = () =>
    chatAt(DEAD_EDGE)
      .subscribe({ parameters: { access_token: "mine" } })
      .close();

  assert.throws(subscribe, RangeError);
});

test("a presence that was over the rate is sent again", { timeout: 30_000 }, async (t) => {
  const received = [];
  const edge = await socketEdge(t, (send, socket) => {
    send(hello(0));
    socket.on("message", (text) => {
      const frame = JSON.parse(text);
      if (frame.t === "ping") {
        send({ t: "pong" });
      } else if (received.push(frame.data) === 1) {
        send({ t: "error", id: null, error: { code: "overloaded", retryable: true } });
      } else {
        subscription.close();
      }
    });
  });

  const subscription = new Tenure({ edges: edge.url })
    .object("chat", "lobby")
    .subscribe({ onPresence() {} });
  t.after(() => subscription.close());
  subscription.setPresence("here");
  await subscription.closed;

  assert.deepEqual(received, ["here", "here"]);
});

test("a URL that is too long for an edge ends the subscription", async () => {
  const subscription = chatAt(DEAD_EDGE).subscribe({ parameters: { name: "a".repeat(70_000) } });

  await assert.rejects(subscription.closed, { name: "RefusedError", code: "too_large" });
});

test("a proxy's lasting refusal of the parameters ends the subscription", async (t) => {
  const proxy = await scriptedEdge(t, (response) =>
    response.req.url.includes("name=long")
      ? response.writeHead(414).end()
      : problem(404, "unknown_method", "no")(response),
  );

  const subscription = chatAt(proxy.url).subscribe({ parameters: { name: "long" } });

  await assert.rejects(subscription.closed, (e) => e.problem.status === 414);
});

test("a parameter with half an emoji is refused", () => {
  const subscribe = () =>
    chatAt(DEAD_EDGE)
      .subscribe({ parameters: { name: "a\ud83d" } })
      .close();

  assert.throws(subscribe, URIError);
});

for (const generation of [undefined, 7]) {
  test(`a quiet subscription learns the generation ${generation ?? 0} from its hello`, async (t) => {
    const edge = await socketEdge(
      t,
      (send, socket) => {
        send({ ...hello(5), generation });
        if (generation) {
          socket.on("message", () => [send({ t: "pong" }), socket.close(1013)]);
        } else {
          socket.close(1013);
        }
      },
      (send) => [{ ...hello(5), generation }, event(6)].forEach(send),
    );

    const chat = new Tenure({ edges: edge.url, heartbeatMs: 60_000 }).object("chat", "lobby");
    const subscription = chat.subscribe({ after: 5, onEvent: () => subscription.close() });
    await subscription.closed;

    assert.equal(edge.urls[1].split("?")[1], `after=5&generation=${generation ?? 0}`);
  });
}

test("no other subscriber inherits the generation of one that had a reset", async (t) => {
  const reset = (send) =>
    [
      { ...hello(15), generation: 7 },
      { t: "reset", seq: 20 },
    ].forEach(send);
  const edge = await socketEdge(t, ...Array(5).fill(reset));
  const chat = new Tenure({ edges: edge.url, heartbeatMs: 60_000 }).object("chat", "lobby");
  const subscribe = (after) =>
    new Promise((resolve) => {
      const subscription = chat.subscribe({ after, onReset: () => resolve(subscription) });
      t.after(() => subscription.close());
    });

  const first = await subscribe(15);
  await subscribe(21);
  first.close();
  await subscribe(19);
  await subscribe(22);
  await subscribe(23);

  assert.deepEqual(
    edge.urls.map((url) => url.split("?")[1]),
    ["after=15", "after=21", "after=19", "after=22", "after=23"],
  );
});

const resetTo20 = (send) =>
  [
    { ...hello(20), generation: 7 },
    { t: "reset", seq: 20 },
  ].forEach(send);
const queriesAt = (edge) => edge.urls.map((url) => url.split("?")[1]);

test("a subscriber that reloads an older snapshot is not told to reload again", async (t) => {
  const edge = await socketEdge(t, resetTo20, resetTo20);
  const chat = chatAt(edge.url);
  let subscription;
  const onReset = () => subscription.close();

  for (const after of [15, 12]) {
    subscription = chat.subscribe({ after, onReset });
    await subscription.closed;
  }

  assert.deepEqual(queriesAt(edge), ["after=15", "after=12&generation=7"]);
});

test("a subscriber that comes back from before its reset pauses first", async (t) => {
  const edge = await socketEdge(t, resetTo20, resetTo20);
  const chat = chatAt(edge.url);
  const startMs = performance.now();

  for (const generation of [undefined, 7]) {
    const feed = chat.subscribe({ after: 0, generation, onReset: () => feed.close() });
    await feed.closed;
  }

  assert.ok(performance.now() - startMs > 900);
});

test("a number whose reset ended in an error is not believed on the next try", async (t) => {
  const edge = await socketEdge(t, resetTo20, resetTo20);
  const chat = chatAt(edge.url);

  for (const after of [20, 20]) {
    await assert.rejects(chat.subscribe({ after, onEvent() {} }).closed, /missed/);
  }

  assert.deepEqual(queriesAt(edge), ["after=20", "after=20"]);
});

test("an event that is not the next is not delivered, and the subscription resumes", async (t) => {
  const edge = await socketEdge(
    t,
    (send) => [hello(0), event(1), event(3), event(4)].forEach(send),
    (send) => [hello(1), event(2), event(2)].forEach(send),
    (send) => [hello(2), event(3), event(4)].forEach(send),
  );
  const seen = [];

  const subscription = chatAt(edge.url).subscribe({
    onEvent: (_, seq) => seen.push(seq) && seq === 4 && subscription.close(),
  });
  await subscription.closed;

  assert.deepEqual(seen, [1, 2, 3, 4]);
});

test("an event that takes longer than a socket may be silent arrives in the end", async (t) => {
  const slowly = (send) => {
    send(hello(0));
    setTimeout(() => send(event(1)), 500).unref();
  };
  const edge = await socketEdge(t, ...Array(20).fill(slowly));
  const chat = new Tenure({ edges: edge.url, heartbeatMs: 100 }).object("chat", "lobby");
  let [connections, hasArrived] = [0, false];

  const subscription = chat.subscribe({
    onEvent: () => [(hasArrived = true), subscription.close()],
    onConnection: (url) => url && ++connections > 4 && subscription.close(),
  });
  await subscription.closed;

  assert.ok(hasArrived);
});
