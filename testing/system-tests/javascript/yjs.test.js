// YjsTest runs this, with the edges' URLs in EDGES. None of these tests harms the cluster.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import * as Y from "yjs";
import {
  PROVIDERS,
  contentOf,
  editAtRandom,
  join,
  seeded,
  synced,
  unionOf,
  until,
} from "./yjs-room.js";

const edges = process.env.EDGES.split(",");
const seeds = Number(process.env.SEEDS ?? 3);

/** Returns a function that adds a client to a new room, through each edge in turn. */
function newRoom(t) {
  const room = `team/${randomUUID()}`;
  let count = 0;
  const enter = (doc) => {
    const client = join(edges[count++ % edges.length], room, doc);
    t.after(client.leave);
    return client;
  };
  const call = async (method, args) => {
    const url = `${edges[0]}/v1/objects/yjs/${encodeURIComponent(room)}/${method}`;
    const response = await fetch(url, { method: "POST", body: JSON.stringify(args) });
    assert.equal(response.status, 200, await response.text());
  };
  return Object.assign(enter, { call });
}

const textOf = (client) => client.doc.getText("text").toString();

describe("yjs", { concurrency: true }, () => {
  test("an idle client is kept alive for longer than it would wait", async (t) => {
    const idle = newRoom(t)();
    await synced(idle);

    await setTimeout(34_000);

    assert.deepEqual([idle.seen.connections, idle.seen.closeCodes], [1, []]);
  });

  test("a room may have any name, and is the object of exactly that name", async (t) => {
    const prefix = randomUUID();
    const names = [
      "",
      "20% off",
      "100%",
      "5%de é",
      "%c0%af",
      "Why? No",
      "Why? Yes",
      "a|[b]^&c=d+😀",
    ];
    const check = async (name) => {
      const [writer, reader] = edges.slice(0, 2).map((edge) => join(edge, prefix + name));
      t.after(writer.leave);
      t.after(reader.leave);
      writer.doc.getText("text").insert(0, `in ${name}`);
      await until(`the text in ${name}`, () => textOf(reader) !== "");
      const url = `${edges[0]}/v1/admin/objects/yjs/${encodeURIComponent(prefix + name)}`;
      assert.notEqual((await (await fetch(url)).json()).shard, null, name);
      return reader;
    };

    const readers = await Promise.all(names.map(check));

    assert.deepEqual(
      readers.map(textOf),
      names.map((name) => `in ${name}`),
    );
  });

  test("a client whose room's name is too long is told so", async (t) => {
    const client = join(edges[0], "x".repeat(257));
    t.after(client.leave);
    let closed;
    client.provider.on("closed", (event) => (closed = event));

    await until("the refusal", () => closed);

    assert.deepEqual(closed, { code: 4400, reason: "a name is 1 to 256 bytes of UTF-8" });
  });

  for (const [version, Provider] of Object.entries(PROVIDERS)) {
    test(`clients of ${version} see each other after a reconnection, without a renewal`, async (t) => {
      const room = randomUUID();
      const clients = edges.slice(0, 2).map((edge) => join(edge, room, new Y.Doc(), {}, Provider));
      for (const { awareness, leave } of clients) {
        t.after(leave);
        // This timer renews the state every 15 s, which would hide the fault on a slow machine.
        clearInterval(awareness._checkInterval);
        awareness.setLocalState({ name: awareness.clientID });
      }
      const allSee = (count, who = clients) =>
        who.every((it) => it.awareness.getStates().size === count);
      await until("each other", () => allSee(2));

      for (const leavers of [[clients[0]], [clients[0]], clients]) {
        leavers.forEach((client) => client.provider.disconnect());
        // Before 3.1, a client that has left still takes the states that were on their way to it.
        const stayers = clients.filter((client) => !leavers.includes(client));
        await until("the departure", () => allSee(1, stayers));
        leavers.forEach((client) => client.provider.connect());
        await until("each other again", () => allSee(2));
      }
    });
  }

  describe("in turn", { concurrency: false }, () => {
    test("edits made offline by two clients merge", async (t) => {
      const enter = newRoom(t);
      const [ada, bob] = [enter(), enter()];
      ada.doc.getText("text").insert(0, "one two");
      await until("Ada's text", () => textOf(bob) === "one two");

      [ada, bob].forEach((client) => client.provider.disconnect());
      ada.doc.getText("text").delete(0, 4);
      bob.doc.getText("text").insert(7, " three");
      [ada, bob].forEach((client) => client.provider.connect());

      const all = [ada, bob, enter()];
      await until("the merge", () => all.every((client) => textOf(client) === "two three"));
    });

    // The real Yjs is the judge: it merges the same updates without a server. They reach the
    // cluster late, out of order, repeated and overlapping, and are enough for several compactions.
    for (let seed = 1; seed <= seeds; seed++) {
      test(`random edits of seed ${seed} come back from compaction as Yjs merges them`, async (t) => {
        const below = seeded(seed);
        const docs = [0, 1, 2].map((index) => {
          const doc = new Y.Doc({ gc: index > 0 });
          doc.clientID = 1 + index * 2 ** 30;
          return doc;
        });
        const updates = [];
        docs.forEach((doc) => doc.on("update", (update) => updates.push(update)));
        const midway = new Y.Doc();
        while (updates.length < 2_500) {
          const [doc, other] = [docs[below(3)], docs[below(3)]];
          editAtRandom(doc, below);
          if (below(10) === 0) {
            Y.applyUpdate(other, Y.encodeStateAsUpdate(doc, Y.encodeStateVector(other)));
          }
          if (updates.length < 1_200 && below(50) === 0) {
            Y.applyUpdate(midway, Y.encodeStateAsUpdate(doc));
          }
        }
        const enter = newRoom(t);
        while (updates.length > 0) {
          const some = Array.from({ length: Math.min(20, updates.length) }, () =>
            Buffer.from(updates.splice(below(Math.min(400, updates.length)), 1)[0]),
          );
          await Promise.all(
            some.map((it) => enter.call("edit", { update: it.toString("base64") })),
          );
        }

        const [fresh, returning] = [enter(), enter(midway)];
        await synced(fresh, returning);

        assert.equal(contentOf(fresh.doc), unionOf(docs));
        assert.equal(contentOf(returning.doc), unionOf(docs));
        assert.equal(fresh.doc.store.pendingStructs, null);
      });
    }

    test("a document of 3 MB travels in parts, and takes no room once deleted", async (t) => {
      const enter = newRoom(t);
      const doc = new Y.Doc();
      const text = "a😀".repeat(600_000);
      doc.getText("text").insert(0, text);
      const [writer, listener] = [enter(doc), enter()];
      await until("the text", () => listener.doc.getText("text").length === text.length);
      const reader = enter();
      await synced(reader);
      assert.ok(textOf(listener) === text && textOf(reader) === text);

      // Each compaction cleans a part of the document, and this is enough for all of it.
      doc.getText("text").delete(0, text.length);
      await until("the deletion", () => textOf(listener) === "");
      doc.getText("text").insert(0, "b".repeat(1_000_000));
      await until("the next text", () => listener.doc.getText("text").length === 1_000_000);

      const late = enter();
      await synced(late);
      assert.ok(late.seen.bytes < 1_100_000, `${late.seen.bytes} bytes`);
      assert.ok(textOf(late) === textOf(writer));
    });

    test("a document of 170,000 small entries fits into a host's turns", async (t) => {
      const enter = newRoom(t);
      const doc = new Y.Doc();
      doc.transact(() => {
        for (let index = 0; index < 170_000; index++) {
          doc.getMap("map").set(`key${index}`, index);
        }
      });
      const [, listener] = [enter(doc), enter()];
      await until("every entry", () => listener.doc.getMap("map").size === 170_000);

      const late = enter();
      await synced(late);
      assert.equal(late.doc.getMap("map").size, 170_000);
    });

    test("what cannot be saved closes its socket for good, and reaches nobody", async (t) => {
      const enter = newRoom(t);
      const [vandal, glutton, witness] = [enter(), enter(), enter()];
      await synced(vandal, glutton, witness);

      vandal.provider.ws.send(new Uint8Array([0, 2, 5, 1, 1, 7, 0, 31]));
      glutton.doc.getMap("map").set("video", new Uint8Array(1 << 20));
      await until("both closes", () => [vandal, glutton].every((it) => !it.provider.shouldConnect));

      await until("the codes", () => vandal.seen.closeCodes[0] && glutton.seen.closeCodes[0]);
      assert.deepEqual([vandal.seen.closeCodes, glutton.seen.closeCodes], [[4409], [4413]]);
      enter().doc.getText("text").insert(0, "still fine");
      await until("a later edit", () => textOf(witness) === "still fine");
      assert.equal(witness.doc.getMap("map").size, 0);
    });

    test("an editor that undoes a value that was too large saves the rest", async (t) => {
      const enter = newRoom(t);
      const [editor, witness] = [enter(), enter()];
      await synced(editor, witness);
      const [text, list] = [editor.doc.getText("text"), editor.doc.getArray("list")];
      const history = new Y.UndoManager([text, list]);
      const image = "A".repeat(1_000_000);
      editor.doc.transact(() => {
        text.insertEmbed(0, { image });
        list.push([image, new Y.Map([["image", image]])]);
      });
      await until("the refusal", () => editor.seen.closeCodes[0] === 4413);
      editor.provider.disconnect();

      history.undo();
      text.insert(0, "after");
      list.push([1]);
      editor.provider.connect();

      await until("the later edits", () => textOf(witness) === "after");
      assert.deepEqual(witness.doc.getArray("list").toJSON(), [1]);
      assert.deepEqual(witness.doc.getText("text").toDelta(), [{ insert: "after" }]);
    });

    test("clients whose ids have 53 bits, as in Yjs 14, see each other", async (t) => {
      const enter = newRoom(t);
      const ids = [Number.MAX_SAFE_INTEGER, 10 ** 15];
      const clients = ids.map((clientID) => enter(Object.assign(new Y.Doc(), { clientID })));

      clients.forEach((client) => client.awareness.setLocalState({ x: 0 }));

      const seesAll = ({ awareness }) => ids.every((id) => awareness.getStates().has(id));
      await until("everybody", () => clients.every(seesAll));
    });

    test("one change of awareness costs each client one message, and leavers go", async (t) => {
      const enter = newRoom(t);
      const clients = Array.from({ length: 12 }, () => enter());
      const [mover, ...others] = clients;
      // Yjs ignores the empty state that a client starts with.
      clients.forEach((client) => client.awareness.setLocalState({ x: 0 }));
      await until("everybody", () => clients.every((it) => it.awareness.getStates().size === 12));
      // A client is made to renew its state after its handshake, and that may still be on its way.
      // It comes before that client's next change, and a view of a later change has them all.
      for (const [x, changers] of [
        [-1, clients],
        [-2, [mover]],
      ]) {
        changers.forEach((client) => client.awareness.setLocalState({ x }));
        const seesAll = ({ awareness }) =>
          changers.every(({ doc }) => awareness.getStates().get(doc.clientID)?.x === x);
        await until("a quiet room", () => clients.every(seesAll));
      }
      const received = () => others.reduce((sum, it) => sum + it.seen.awarenessMessages, 0);
      // Each client also renews its own state every 15 s, and those are changes too.
      let changes = 0;
      clients.forEach(({ awareness }) =>
        awareness.on("update", (_, origin) => (changes += origin === "local" ? 1 : 0)),
      );
      const before = received();

      for (let x = 1; x <= 5; x++) {
        mover.awareness.setLocalState({ x });
        const isSeenBy = (it) => it.awareness.getStates().get(mover.doc.clientID)?.x === x;
        await until("the move", () => others.every(isSeenBy));
      }
      assert.ok(received() - before <= changes * others.length, `${received() - before} messages`);

      // Left alone, a client would forget a silent peer too, but with the origin "timeout".
      const origins = [];
      others[0].awareness.on("change", ({ removed }, origin) => removed[0] && origins.push(origin));
      mover.provider.shouldConnect = false;
      mover.provider.ws.terminate();
      await until("the departure", () => origins.length > 0);
      assert.deepEqual(origins, [others[0].provider]);
    });
  });
});
