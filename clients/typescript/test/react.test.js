import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { parseHTML } from "linkedom";
import { createElement } from "react";
import { createRoot } from "react-dom/client";
import { RefusedError, Tenure } from "tenure-client";
import { useEvents, useObjectState } from "tenure-client/react";
import { socketEdge } from "./scripted-edge.js";

const { window, document } = parseHTML("<html></html>");
globalThis.window = window;

async function until(condition) {
  for (const end = Date.now() + 30_000; !condition(); await sleep(5)) {
    assert.ok(Date.now() < end, `waited in vain for ${condition}`);
  }
}

/** Shows a component that calls `use` with a new reference to a chat in each render. */
async function render(t, use) {
  const sockets = [];
  const greet = (send, socket, { url }) => {
    sockets.push({ send, socket, url, emit: (seq) => send({ t: "event", seq, data: seq }) });
    send({ t: "hello", seq: 4, id: "me" });
  };
  const tenure = new Tenure({ edges: (await socketEdge(t, greet, greet, greet)).url });
  const Chat = ({ name }) => `${name}: ${use(tenure.object("chat", name))}`;
  const page = document.createElement("div");
  const root = createRoot(page);
  const show = (name) => root.render(createElement(Chat, { name }));
  t.after(() => root.unmount());
  show("lobby");
  await until(() => sockets.length === 1);
  return { page, sockets, show };
}

test("events that arrive during the load are applied once each, and a reset loads again", async (t) => {
  const loads = [];
  const { page, sockets } = await render(t, (chat) => {
    const { state } = useObjectState(chat, {
      load: () => new Promise((resolve) => loads.push(resolve)),
      reduce: (before, event, seq) => ({ seq, text: `${before.text} ${event}` }),
    });
    return state?.text;
  });

  [5, 6, 7].forEach(sockets[0].emit);
  await until(() => loads.length === 1);
  await sleep(50);
  loads[0]({ seq: 6, text: "up to 6," });
  sockets[0].emit(8);
  await until(() => page.textContent === "lobby: up to 6, 7 8");
  sockets[0].send({ t: "reset", seq: 90 });
  await until(() => loads.length === 2);
  loads[1]({ seq: 90, text: "up to 90," });
  sockets[0].emit(91);
  await until(() => page.textContent === "lobby: up to 90, 91");

  assert.deepEqual([loads.length, sockets.length], [2, 1]);
});

test("without a reducer events load again, and another name drops the state", async (t) => {
  const loads = [];
  const load = () => new Promise((resolve, reject) => loads.push({ resolve, reject }));
  const { page, sockets, show } = await render(t, (chat) => {
    const { state, error } = useObjectState(chat, { load });
    return error?.message ?? state;
  });

  await until(() => loads.length === 1);
  loads[0].reject(new Error("no answer"));
  await until(() => page.textContent === "lobby: no answer" && loads.length === 2);
  sockets[0].emit(5);
  loads[1].resolve("old");
  await until(() => loads.length === 3);
  loads[2].resolve("new");
  await until(() => page.textContent === "lobby: new");
  show("attic");

  await until(() => page.textContent === "attic: undefined" && sockets[0].socket.readyState > 1);
});

test("useEvents hears each event on one socket, and reports a gap", async (t) => {
  const heard = [];
  const { page, sockets, show } = await render(t, (chat) =>
    Boolean(useEvents(chat, (event) => heard.push(event))),
  );

  show("lobby");
  [5, 6].forEach(sockets[0].emit);
  sockets[0].send({ t: "reset", seq: 90 });
  await until(() => page.textContent === "lobby: true");

  assert.deepEqual([heard, sockets.length], [[5, 6], 1]);
});

for (const events of [[], [5, 6]]) {
  test(`useEvents keeps its place when its parameters change after ${events.length} events`, async (t) => {
    let hasHeardAll = false;
    let tab = "one";
    const { sockets, show } = await render(t, (chat) =>
      useEvents(chat, () => {}, { parameters: { tab }, onMessage: () => (hasHeardAll = true) }),
    );
    events.forEach(sockets[0].emit);
    sockets[0].send({ t: "message", data: "that is all" });
    await until(() => hasHeardAll);

    tab = "two";
    show("lobby");
    await until(() => sockets.length === 2);
    tab = "three";
    show("attic");
    await until(() => sockets.length === 3);

    assert.deepEqual(
      sockets.map(({ url }) => url.split("?")[1]),
      ["tab=one", `tab=two&after=${4 + events.length}&generation=0`, "tab=three"],
    );
  });
}

for (const [code, detail, isRepeated] of [
  ["unauthenticated", "the token has expired", true],
  ["object_failed", "the object is quarantined", true],
  ["object_failed", "the turn ran too long", false],
]) {
  test(`a load is ${isRepeated ? "" : "not "}repeated if ${detail}`, async (t) => {
    let loads = 0;
    async function load() {
      if (++loads === 1) {
        throw new RefusedError({ code, detail, retryable: false, applied: "no" });
      }
      return "loaded";
    }
    const { page } = await render(t, (chat) => {
      const { state, error } = useObjectState(chat, { load });
      return error?.code ?? state;
    });
    await until(() => loads > 0);
    await sleep(1_500);

    await until(() => page.textContent === `lobby: ${isRepeated ? "loaded" : code}`);
  });
}

test("useEvents tells of missed messages once new parameters have replaced its socket", async (t) => {
  const heard = [];
  let tab = "one";
  const { sockets, show } = await render(t, (chat) =>
    useEvents(chat, () => {}, {
      parameters: { tab },
      onMessage: (data) => heard.push(data),
      onMissedMessages: () => heard.push("missed"),
    }),
  );
  async function hearOn(index, data) {
    await until(() => sockets.length > index);
    sockets[index].send({ t: "message", data });
    await until(() => heard.includes(data));
  }

  await hearOn(0, "first");
  tab = "two";
  show("lobby");
  await hearOn(1, "second");
  show("attic");
  await hearOn(2, "third");

  assert.deepEqual(heard, ["first", "missed", "second", "third"]);
});
