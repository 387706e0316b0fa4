import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import WebSocket from "ws";
import { WebsocketProvider } from "y-websocket";
import { WebsocketProvider as Provider2 } from "y-websocket-2";
import { WebsocketProvider as Provider30 } from "y-websocket-3.0";
import * as Y from "yjs";

/** It only decides how soon a broken test fails. */
const PATIENCE_MS = 80_000;

process.setMaxListeners(0);

export const PROVIDERS = { 2.1: Provider2, "3.0": Provider30, 3.1: WebsocketProvider };

/**
 * An unmodified client. Only its socket is watched, to count what passes.
 * The edge may have the path of an application's type.
 */
export function join(edge, room, doc = new Y.Doc(), params = {}, Provider = WebsocketProvider) {
  const seen = { connections: 0, awarenessMessages: 0, bytes: 0, closeCodes: [] };
  class WatchedSocket extends WebSocket {
    constructor(...parameters) {
      super(...parameters);
      this.on("open", () => seen.connections++);
      this.on("close", (code) => seen.closeCodes.push(code));
      this.on("message", (data) => {
        const bytes = new Uint8Array(data);
        seen.bytes += bytes.length;
        seen.awarenessMessages += bytes[0] === 1 && bytes.length > 3 ? 1 : 0;
      });
    }
  }
  // Without disableBc, clients in one process would reach each other behind the cluster's back.
  const options = { WebSocketPolyfill: WatchedSocket, disableBc: true, params };
  const path = edge.includes("/v1/yjs/") ? "" : "/yjs";
  const provider = new Provider(edge.replace("http", "ws") + path, room, doc, options);
  const leave = () => {
    provider.destroy();
    provider.awareness.destroy();
  };
  return { doc, provider, awareness: provider.awareness, seen, leave };
}

export async function until(what, isTrue) {
  for (const deadline = Date.now() + PATIENCE_MS; !(await isTrue()); await setTimeout(50)) {
    assert.ok(Date.now() < deadline, `never saw: ${what}`);
  }
}

export const synced = (...clients) =>
  until("the handshake", () => clients.every((client) => client.provider.synced));

/** All that a user could see of a document. */
export function contentOf(doc) {
  return JSON.stringify(
    [
      doc.getText("text").toDelta(),
      doc.getArray("array").toJSON(),
      doc.getMap("map").toJSON(),
      doc.getXmlFragment("xml").toString(),
    ],
    (_, value) => {
      if (value?.constructor === Object) {
        return Object.fromEntries(Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1)));
      }
      return typeof value === "bigint" ? `${value}n` : value instanceof Y.Doc ? value.guid : value;
    },
  );
}

/** What the real Yjs makes of these documents when they meet without any server. */
export function unionOf(docs) {
  const union = new Y.Doc();
  docs.forEach((doc) => Y.applyUpdate(union, Y.encodeStateAsUpdate(doc)));
  return contentOf(union);
}

/** Returns a function that gives the same numbers below a bound for the same seed. */
export function seeded(seed) {
  let state = seed;
  return (bound) => {
    state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
    return Math.floor((state / 2 ** 32) * bound);
  };
}

/** Makes one edit, of any of the kinds that the format has. */
export function editAtRandom(doc, below) {
  const pick = (choices) => choices[below(choices.length)];
  const [text, array, map] = [doc.getText("text"), doc.getArray("array"), doc.getMap("map")];
  const xml = doc.getXmlFragment("xml");
  const scalar = () =>
    pick([null, true, -7, 2 ** 31 - 1, 1.5, 0.1, "é", { a: [2n ** 60n, undefined] }]);
  const value = () =>
    pick([
      scalar,
      scalar,
      () => new Uint8Array([1, 2]),
      () => new Y.Text("inner"),
      () => Y.Array.from([1, 2, 3]),
      () => new Y.Doc({ guid: `sub${below(1000)}` }),
    ])();
  const deleteFrom = (list) => {
    const at = below(list.length);
    list.delete(at, Math.min(1 + below(4), list.length - at));
  };
  const type = () => {
    let at = below(text.length + 1);
    for (const letter of pick(["hello ", "😀😀", "añ語"])) {
      text.insert(at, letter);
      at += letter.length;
    }
  };
  pick([
    type,
    type,
    () => text.insert(below(text.length + 1), "pasted 😀 text"),
    () => deleteFrom(text),
    () => deleteFrom(text),
    () => text.insertEmbed(below(text.length + 1), { image: below(9) }),
    // Each format is new. One that changed nothing could cut an emoji in two in this copy alone.
    () => text.length > 2 && text.format(below(text.length - 2), 2, { shade: below(2 ** 30) }),
    () => array.insert(below(array.length + 1), [scalar(), value(), scalar()]),
    () => deleteFrom(array),
    () => map.set(`key${below(4)}`, value()),
    () => map.delete(`key${below(4)}`),
    () => {
      const inner = map.get(`key${below(4)}`);
      if (inner instanceof Y.Text || inner instanceof Y.Array) {
        inner.insert(below(inner.length + 1), inner instanceof Y.Text ? "x" : [9]);
      }
    },
    () => {
      const element = new Y.XmlElement("p");
      xml.insert(below(xml.length + 1), [element]);
      element.setAttribute("id", `${below(9)}`);
      element.insert(0, [new Y.XmlText("words")]);
    },
    () => deleteFrom(xml),
  ])();
}
