// YjsTest runs this, and harms the cluster meanwhile.
//   node yjs-editors.js edit ROOM FILE EDGE...  edits until FILE exists, and then writes the result to it
//   node yjs-editors.js check ROOM FILE EDGE    demands that a new client is sent that result
import assert from "node:assert/strict";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { contentOf, editAtRandom, join, seeded, synced, unionOf, until } from "./yjs-room.js";

const [mode, room, file, ...edges] = process.argv.slice(2);
const clients = edges.map((edge) => join(edge, room));
await synced(...clients);

if (mode === "check") {
  assert.equal(contentOf(clients[0].doc), readFileSync(file, "utf8"));
} else {
  const [first, last] = [clients[0], clients.at(-1)];
  last.doc.getMap("progress").observe(() => console.log("an edit arrived"));
  const below = seeded(7);
  for (let round = 0; !existsSync(file); round++) {
    clients.forEach((client) => editAtRandom(client.doc, below));
    first.doc.getMap("progress").set("round", round);
    await setTimeout(25);
  }
  // Each client holds its own edits, so their union is complete whatever the cluster did.
  const docs = clients.map((client) => client.doc);
  const isComplete = (doc) => contentOf(doc) === unionOf(docs);
  await until("every edit at every client", () => docs.every(isComplete));
  writeFileSync(file, unionOf(docs));
}
clients.forEach((client) => client.leave());
