// YjsTest runs this, and harms the cluster meanwhile.
//   node yjs-authors.js ROOM FILE SEED CHARACTERS EDGE...
// Three authors make random rich-text edits, with offline spells and visitors, until the document
// has so many characters and FILE exists. Every client must then equal a document that never met
// the server, and none may ever have held a part of an edit.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import * as Y from "yjs";
import { contentOf, editAtRandom, join, seeded, synced, until } from "./yjs-room.js";

const [room, file, seed, size, ...edges] = process.argv.slice(2);
const below = seeded(Number(seed));
const AUTHORS = [1, 2, 3];
const BY_HAND = "by hand";

/** It gets only what the authors meant to do, so formatting that a client erases stays here. */
const intended = new Y.Doc();
/** It also gets what Yjs tidies away after concurrent edits, which depends on their timing. */
const tidied = new Y.Doc();
/** The clocks at which each author's edits ended. */
const boundaries = new Map(AUTHORS.map((id) => [id, new Set([0])]));

const chapterOf = (doc, id) => doc.getText(`chapter${id}`);
const chaptersOf = (doc) => JSON.stringify(AUTHORS.map((id) => chapterOf(doc, id).toDelta()));
const length = () => AUTHORS.reduce((sum, id) => sum + chapterOf(intended, id).length, 0);

function enter(doc = new Y.Doc()) {
  AUTHORS.forEach((id) => chapterOf(doc, id));
  contentOf(doc);
  const client = join(edges[below(edges.length)], room, doc);
  doc.on("update", (update, origin) => {
    if (origin === client.provider) {
      assert.ok(!doc.store.pendingStructs && !doc.store.pendingDs, "an update came out of order");
      const isWhole = (id) => boundaries.get(id).has(Y.getState(doc.store, id));
      assert.ok(AUTHORS.every(isWhole), "a part of an edit came");
      return;
    }
    Y.applyUpdate(tidied, update);
    if (origin === BY_HAND) {
      boundaries.get(doc.clientID).add(Y.getState(doc.store, doc.clientID));
      Y.applyUpdate(intended, update);
    }
  });
  return client;
}

/** Only its author edits a chapter, so its formatting does not depend on timing. */
function editChapter(doc, mostCharacters) {
  const text = chapterOf(doc, doc.clientID);
  const style = () => [{}, { bold: true }, { color: `#${below(1000)}` }][below(3)];
  // The start is where Yjs is keenest to tidy.
  const at = below(4) === 0 ? 0 : below(text.length + 1);
  const span = Math.min(1 + below(40), text.length - at);
  const action = below(5);
  if (action === 0) {
    text.format(at, span, { color: `#${below(1000)}` });
  } else if (action === 1) {
    text.insert(at + span, "retyped");
    text.delete(at, span);
  } else {
    text.insert(at, "".padEnd(1 + below(mostCharacters), "lorem ipsüm "), style());
  }
}

function edit({ doc }) {
  const isPaste = below(12) === 0 && length() < size;
  doc.transact(() => {
    editAtRandom(doc, below);
    for (let count = 1 + below(3); count > 0; count--) {
      editChapter(doc, isPaste ? 200_000 : 60);
    }
  }, BY_HAND);
}

async function visit() {
  const visitor = enter();
  await synced(visitor);
  await setTimeout(200);
  visitor.leave();
}

const authors = AUTHORS.map((id) => enter(Object.assign(new Y.Doc(), { clientID: id })));
await synced(...authors);
const visits = new Set();
while (length() < size || !existsSync(file)) {
  for (const author of authors) {
    edit(author);
    if (below(author.provider.shouldConnect ? 40 : 10) === 0) {
      author.provider[author.provider.shouldConnect ? "disconnect" : "connect"]();
    }
  }
  if (below(10) === 0 && visits.size < 2) {
    const done = visit().then(() => visits.delete(done));
    visits.add(done);
  }
  console.log(`${length()} characters`);
  await setTimeout(25);
  // Nobody stays away for so long that the edits would pass the limit of one message.
  const backlogOf = (author) =>
    Y.getState(author.doc.store, author.doc.clientID) -
    Math.max(
      ...authors
        .filter((it) => it !== author)
        .map((it) => Y.getState(it.doc.store, author.doc.clientID)),
    );
  if (authors.some((author) => backlogOf(author) > 2_000_000)) {
    authors.forEach((author) => author.provider.connect());
    await until("the backlog to shrink", () => authors.every((it) => backlogOf(it) < 1_000_000));
  }
}
authors.forEach((author) => author.provider.connect());
await Promise.all(visits);

const clients = [...authors, enter()];
const hasAll = ({ doc }) => Y.equalSnapshots(Y.snapshot(doc), Y.snapshot(tidied));
await until("every edit at every client", () => clients.every(hasAll));
for (const client of clients) {
  assert.ok(chaptersOf(client.doc) === chaptersOf(intended), "a chapter is not as it was written");
  assert.equal(contentOf(client.doc), contentOf(tidied));
  client.leave();
}
console.log(`all agree; closes: ${authors.map((author) => author.seen.closeCodes).join(" ")}`);
