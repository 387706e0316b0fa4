// ClientsTest runs this against a real cluster, and kills nodes meanwhile.
// Usage: node cluster-workload.js ROOM STOP_FILE EDGE...
// It posts to a chat until STOP_FILE exists, and then checks what it heard against what it posted.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { Tenure } from "tenure-client";

const [room, stopFile, ...edges] = process.argv.slice(2);
const tenure = new Tenure({
  edges,
  timeoutMs: 80_000,
  attemptTimeoutMs: 3_000,
  heartbeatMs: 1_000,
});
const chat = tenure.object("chat", room);

await assert.rejects(chat.call("post", { text: "" }), { name: "RefusedError", code: "rejected" });
await assert.rejects(tenure.object("nonsense", room).subscribe({}).closed, {
  code: "unknown_type",
});

const heard = [];
const subscription = chat.subscribe({
  after: 0,
  onEvent: ({ text }, seq) => {
    assert.equal(seq, heard.push(text));
    console.log(`heard ${seq}`);
  },
});

const acknowledged = new Map();
async function keepPosting(author) {
  for (let count = 0; !existsSync(stopFile); count++) {
    const text = `${author} ${count}`;
    acknowledged.set(text, (await chat.call("post", { text, author })).seq);
    await setTimeout(20);
  }
}
await Promise.all(["node-1", "node-2", "node-3"].map(keepPosting));

const { seq: last } = await chat.call("post", { text: "the end" });
while (heard.length < last) {
  await setTimeout(20);
}
subscription.close();

const mine = heard.filter((text) => text.startsWith("node-"));
assert.equal(mine.length, acknowledged.size, "each post is applied once");
acknowledged.forEach((seq, text) => assert.equal(heard[seq - 1], text));
assert.equal((await chat.read("history", { limit: 2 })).length, 2);
