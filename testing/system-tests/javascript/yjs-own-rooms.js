// YjsRoomsTest runs this against an application's own rooms, and harms the cluster meanwhile.
//   node yjs-own-rooms.js FILE EDGE...   edits until FILE exists
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { existsSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import * as Y from "yjs";
import { contentOf, editAtRandom, join, seeded, synced, unionOf, until } from "./yjs-room.js";

const [harmIsOver, ...edges] = process.argv.slice(2);
const enter = (type, room, user, doc, edge = edges[0]) =>
  join(`${edge}/v1/yjs/${type}`, room, doc, user ? { user } : {});
const notesOf = (doc) => doc.getText("notes").toString();

async function call(object, method, args = {}) {
  const headers = { "content-type": "application/json", "idempotency-key": randomUUID() };
  const request = { method: "POST", headers, body: JSON.stringify(args) };
  for (let attempt = 0; ; attempt++) {
    const url = `${edges[attempt % edges.length]}/v1/objects/${object}/${method}`;
    const response = await fetch(url, request).catch(() => undefined);
    if (response?.ok) {
      return response.json();
    }
    const problem = await response?.json();
    assert.ok(problem?.retryable ?? true, JSON.stringify(problem));
    await setTimeout(100);
  }
}

async function roomsOwnCopy(object) {
  const doc = new Y.Doc();
  Y.applyUpdate(doc, Buffer.from(await call(object, "copy"), "base64"));
  return doc;
}

async function closedWith(code, client) {
  await until(`the code ${code}`, () => client.seen.closeCodes.length > 0);
  client.leave();
  assert.equal(client.seen.closeCodes[0], code);
}

async function checkRules(type) {
  const room = `${type}/rules`;
  await closedWith(4403, enter(type, "rules"));
  const [ann, bob, cat] = ["ann", "bob", "cat"].map((user) => enter(type, "rules", user));
  await synced(ann, bob, cat);

  bob.doc.getText("notes").insert(0, "rude");
  await closedWith(4409, bob);
  await call(room, "remove", { user: "cat" });
  await closedWith(4403, cat);
  ann.doc.getText("notes").insert(0, "kind");
  await until("the edit", async () => notesOf(await roomsOwnCopy(room)) === "kind");
  assert.equal(notesOf(ann.doc), "kind");
  const bypass = await fetch(`${edges[0]}/v1/objects/${room}/yjs(life)`, { method: "POST" });
  assert.equal(bypass.status, 404);

  await call(room, "erase");
  await closedWith(4404, ann);
  await closedWith(4404, enter(type, "rules", "ann", ann.doc));
  assert.equal(notesOf(await roomsOwnCopy(room)), "");
}

/** A client holds an edit, but not the one that it rests on. No hook could judge it. */
async function checkGap(room, padding) {
  const [author, holder] = [new Y.Doc(), new Y.Doc()];
  const updates = [];
  author.on("update", (update) => updates.push(update));
  author.getText("notes").insert(0, "ok");
  author.getText("notes").insert(2, `rude${" ".repeat(padding)}`);
  Y.applyUpdate(holder, updates[1]);
  await closedWith(1013, enter("note", room, "eve", holder));

  const innocent = enter("note", room, "ann");
  await synced(innocent);
  Y.applyUpdate(innocent.doc, updates[0]);
  await until("the first edit", async () => notesOf(await roomsOwnCopy(`note/${room}`)) === "ok");
  innocent.leave();
}

/** Its client deletes a map's losing value and spare format marks by itself, which is no edit. */
async function checkViewer() {
  const [ann, viewer] = ["ann", "viewer"].map((user) => enter("gallery", "one", user));
  await synced(ann, viewer);
  ann.doc.getText("notes").insert(0, "plain");
  const rivals = [new Y.Doc(), new Y.Doc()].map((doc) => {
    Y.applyUpdate(doc, Y.encodeStateAsUpdate(ann.doc));
    doc.getText("notes").format(0, 5, { bold: true });
    doc.getMap("shapes").set("box", doc.clientID);
    return Y.encodeStateAsUpdate(doc);
  });
  await until("the text", () => notesOf(viewer.doc) === "plain");
  // An editor who has both would tidy too, so this one sends them without applying them.
  ann.provider.ws.onmessage = () => {};
  rivals.forEach((update) => ann.doc.emit("update", [update, null]));
  const isSaved = async () =>
    viewer.doc.store.clients.size === 3 &&
    Y.equalSnapshots(Y.snapshot(viewer.doc), Y.snapshot(await roomsOwnCopy("gallery/one")));
  await until("the spare marks to go", isSaved);
  assert.deepEqual(viewer.seen.closeCodes, []);

  ann.leave();
  viewer.doc.getText("notes").delete(0, 1);
  await closedWith(4409, viewer);
}

/** A slow turn usually costs its process, and with that the document which it has built. */
async function buildLargeDocument() {
  const [writer, reader] = [enter("sheet", "large"), enter("sheet", "large")];
  await synced(writer, reader);
  writer.doc.getText("notes").insert(0, "x".repeat(200_000));
  await until("the large edit", () => notesOf(reader.doc) !== "");
  const builder = await call("sheet/large", "compute", { millis: 1000 });
  assert.equal(await call("sheet/large", "compute", { millis: 0 }), builder);
  [writer, reader].forEach((client) => client.leave());
}

async function editThroughHarm() {
  const clients = edges.map((edge, at) => enter("note", "busy", `user${at}`, new Y.Doc(), edge));
  await synced(...clients);
  let confirmed = "";
  clients[0].doc.getText("notes").observe(() => console.log("the room's edit arrived"));
  const below = seeded(7);
  for (let round = 0; !existsSync(harmIsOver); round++) {
    clients.forEach((client) => editAtRandom(client.doc, below));
    await call("note/busy", "append", { text: `${round} ` });
    confirmed += `${round} `;
    await setTimeout(25);
  }
  const docs = clients.map((client) => client.doc);
  const isComplete = (doc) => contentOf(doc) === unionOf(docs) && notesOf(doc) === confirmed;
  await until("every edit at every client", () => docs.every(isComplete));
  await until("every edit in the room", async () => isComplete(await roomsOwnCopy("note/busy")));
  assert.equal(docs[0].store.clients.size, clients.length + 1, "the room is one author");
  clients.forEach((client) => client.leave());
}

await Promise.all([checkRules("note"), checkRules("page")]);
await closedWith(4400, enter("banker", "no room"));
await Promise.all([checkGap("small-gap", 0), checkGap("large-gap", 400_000)]);
await checkViewer();
await buildLargeDocument();
await editThroughHarm();
