// YjsRoomsTest runs this. An editor and a room's own code work on one document at random indexes,
// and plain strings and arrays say what each step must give.
//   node yjs-peer.js TENURE FOLDER EDGE SEED
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { promisify } from "node:util";
import * as Y from "yjs";
import { join, seeded, synced, until } from "./yjs-room.js";

const [tenure, folder, edge, seed] = process.argv.slice(2);
const below = seeded(Number(seed));
const room = `board/${seed}`;
const run = (...args) => promisify(execFile)(tenure, [...args, "--url", edge]);
const notesOf = (client) => client.doc.getText("notes");
const cardsOf = (client) => client.doc.getArray("cards");
const contentOf = (it) => ({ notes: notesOf(it).toString(), cards: cardsOf(it).toArray() });

/** An edit of the first size is compacted at once, and one of the second comes in parts. */
const [COMPACTED, STAGED] = [70_000, 140_000];

let editor, watcher;
let nextCard = 0;

async function call(method, args = {}) {
  const request = { method: "POST", headers: { "content-type": "application/json" } };
  const url = `${edge}/v1/objects/${room}/${method}`;
  const response = await fetch(url, { ...request, body: JSON.stringify(args) });
  const text = await response.text();
  assert.ok(response.ok, text);
  return text === "" ? undefined : JSON.parse(text);
}

async function enter() {
  [editor, watcher] = [0, 1].map(() => join(`${edge}/v1/yjs/board`, seed, new Y.Doc()));
  await synced(editor, watcher);
}

/** Waits until the change has reached both clients, and then compares them and the room. */
async function expectEverywhere(expected, change) {
  const snapshotOf = (client) => Y.snapshot(client.doc);
  const before = snapshotOf(watcher);
  await change();
  const hasArrived = () =>
    !Y.equalSnapshots(snapshotOf(watcher), before) &&
    Y.equalSnapshots(snapshotOf(watcher), snapshotOf(editor));
  await until("the change", hasArrived);
  const wanted = JSON.stringify(expected());
  assert.ok(JSON.stringify(contentOf(watcher)) === wanted, "the editors have another document");
  assert.ok(JSON.stringify(await call("content")) === wanted, "the room has another document");
}

const edit = (change) => expectEverywhere(() => contentOf(editor), change);
const type = (length) =>
  edit(() => notesOf(editor).insert(below(notesOf(editor).length + 1), "e".repeat(length)));

async function takeRandomStep() {
  const { notes, cards } = contentOf(editor);
  const [at, card] = [below(notes.length + 1), below(cards.length || 1)];
  switch (cards.length < 3 ? 0 : below(8)) {
    case 0:
    case 1:
      return edit(() => cardsOf(editor).insert(card, [nextCard++]));
    case 2:
      return type([1, 2, 3, 5, 8, 13, COMPACTED, STAGED][below(8)]);
    case 3:
      return at > 0 && edit(() => notesOf(editor).delete(0, Math.ceil(at / 2)));
    case 4:
      return assert.equal(await call("card", { at: card }), cards[card]);
    case 5:
      return expectEverywhere(
        () => ({ notes, cards: cards.filter((_, index) => index !== card) }),
        () => call("removeCard", { at: card }),
      );
    default:
      return expectEverywhere(
        () => ({ notes: `${notes.slice(0, at)}R${notes.slice(at)}`, cards }),
        () => call("write", { at, text: "R" }),
      );
  }
}

async function takeRandomSteps() {
  for (let step = 0; step < 60; step++) await takeRandomStep();
}

/** The first change after it comes in a handshake, which alone rests on the restore's mark. */
async function restoreAndEditOffline(backup, length) {
  await type(COMPACTED);
  const saved = contentOf(editor);
  await run("backup", backup);
  await type(1);
  [editor, watcher].forEach((client) => client.leave());
  await run("restore", backup, "--object", room);
  await enter();
  assert.ok(JSON.stringify(await call("content")) === JSON.stringify(saved), "it is not restored");
  editor.provider.disconnect();
  await until("the editor to be offline", () => !editor.provider.wsconnected);
  await edit(() => {
    notesOf(editor).insert(0, "o".repeat(length));
    editor.provider.connect();
  });
}

await enter();
for (const length of [STAGED, 5]) {
  await takeRandomSteps();
  await restoreAndEditOffline(`${folder}/backup-${seed}-${length}`, length);
}
await takeRandomSteps();
process.exit(0);
