// YjsTest runs this. It deletes rooms under their editors, for each version of y-websocket, and goes
// on once FILE exists. Meanwhile the test harms the cluster.
//   node yjs-deletion.js FILE EDGE
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { existsSync } from "node:fs";
import * as Y from "yjs";
import { PROVIDERS, join, synced, until } from "./yjs-room.js";

const [file, edge] = process.argv.slice(2);
const textOf = (client) => client.doc.getText("text").toString();
const type = (client, text) => client.doc.getText("text").insert(0, text);
const refused = (client) => until("the code 4404", () => client.seen.closeCodes.includes(4404));

async function writeAndDelete(Provider) {
  const room = randomUUID();
  const enter = () => join(edge, room, new Y.Doc(), {}, Provider);
  const [author, watcher, offline] = [enter(), enter(), enter()];
  type(author, "secret");
  await until("the text", () => textOf(watcher) === "secret" && textOf(offline) === "secret");
  offline.provider.disconnect();
  type(offline, "top ");
  const request = { method: "DELETE", headers: { "Idempotency-Key": room } };
  const url = `${edge}/v1/admin/objects/yjs/${room}`;
  await until("the deletion", async () => (await fetch(url, request)).ok);
  await Promise.all([author, watcher].map(refused));
  return { enter, holders: [author, watcher, offline] };
}

async function useAfresh({ enter, holders }) {
  const newcomer = enter();
  type(newcomer, "fresh");
  for (const holder of holders) {
    holder.seen.closeCodes.length = 0;
    holder.provider.connect();
  }
  // As y-indexeddb does when a page is loaded again.
  const reloaded = enter();
  await until("the new text", () => textOf(reloaded) === "fresh");
  Y.applyUpdate(reloaded.doc, Y.encodeStateAsUpdate(holders[0].doc));
  await Promise.all([...holders, reloaded].map(refused));

  const last = enter();
  await synced(last);
  assert.deepEqual([newcomer, last].map(textOf), ["fresh", "fresh"]);
  assert.deepEqual(holders.map(textOf), ["secret", "secret", "top secret"]);
}

const rooms = await Promise.all(Object.values(PROVIDERS).map(writeAndDelete));
console.log("the rooms are deleted");
await until("the end of the harm", () => existsSync(file));
await Promise.all(rooms.map(useAfresh));
process.exit(0);
