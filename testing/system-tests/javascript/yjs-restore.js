// HistoryTest runs this. It sets a room back under its editors, and then undoes that.
//   node yjs-restore.js TENURE ARCHIVE EDGE
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import * as Y from "yjs";
import { join, synced, until } from "./yjs-room.js";

const [tenure, archive, edge] = process.argv.slice(2);
const room = randomUUID();
const enter = () => join(edge, room, new Y.Doc());
const text = (client) => client.doc.getText("text");
const shows = (client, wanted) => until(wanted, () => text(client).toString() === wanted);
const refused = (client) => until("the code 4404", () => client.seen.closeCodes.includes(4404));

async function restore(moment) {
  const flags = ["--at", moment, "--object", `yjs/${room}`, "--url", edge];
  const { stdout } = await promisify(execFile)(tenure, ["restore", archive, ...flags]);
  return /restore --at (\S+)/.exec(stdout)[1];
}

const [author, watcher, eraser] = [enter(), enter(), enter()];
author.doc.getText("large").insert(0, "x".repeat(10_000));
text(author).insert(0, "good text");
await Promise.all([shows(watcher, "good text"), shows(eraser, "good text")]);
await sleep(5);
const good = new Date().toISOString();
await sleep(5);

// This copy differs from the restored document only by a deletion.
eraser.provider.disconnect();
text(eraser).delete(0, 5);
text(author).insert(0, "bad ");
await shows(watcher, "bad good text");

const undo = await restore(good);
eraser.provider.connect();
await Promise.all([author, watcher, eraser].map(refused));

// A cache may load while the handshake is under way.
const loading = enter();
const loadCache = () => Y.applyUpdate(loading.doc, Y.encodeStateAsUpdate(eraser.doc));
loading.provider.on("status", ({ status }) => status === "connected" && queueMicrotask(loadCache));
await refused(loading);

const [newcomer, other] = [enter(), enter()];
await shows(newcomer, "good text");
text(newcomer).insert(9, ", kept");
await shows(other, "good text, kept");
other.provider.disconnect();
text(other).insert(0, "my ");
other.provider.connect();
await shows(newcomer, "my good text, kept");

// As y-indexeddb does when a page is loaded again.
const reloaded = enter();
await shows(reloaded, "my good text, kept");
Y.applyUpdate(reloaded.doc, Y.encodeStateAsUpdate(author.doc));
await refused(reloaded);

// So many edits are compacted, and the editors still know the room afterwards.
for (let i = 0; i < 1100; i++) newcomer.doc.getMap("count").set("edits", i);
await until("the edits", () => other.doc.getMap("count").get("edits") === 1099);
const later = enter();
await synced(later);
later.provider.disconnect();
text(later).insert(0, "all ");
later.provider.connect();
await shows(newcomer, "all my good text, kept");
assert.ok(![newcomer, other, later].some((it) => it.seen.closeCodes.includes(4404)));

await restore(undo);
await Promise.all([newcomer, other].map(refused));
await shows(enter(), "bad good text");
process.exit(0);
