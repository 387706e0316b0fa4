// A thread of clients for one edge. Each client has an object of its own, and one request under way.
import assert from "node:assert";
import { setTimeout as sleep } from "node:timers/promises";
import { parentPort, workerData } from "node:worker_threads";
import { Connection } from "../peers/connection.mjs";
import { randomOrder } from "../peers/systems/tenure-sql.mjs";
import { add } from "../peers/systems/tenure.mjs";
import { Editors } from "./editors.mjs";

const { kind, port, prefix, clients, done } = workerData;
const LARGE = JSON.stringify({ text: "x".repeat(256 << 10) });

/** The type, the method, its arguments, and whose arrivals must match its calls in the end. */
const REQUESTS = {
  java: ["worker", "add", () => '{"by":1}'],
  typescript: ["counter", "add", () => '{"by":1}'],
  sql: ["order-book", "insert", randomOrder],
  large: ["worker", "store", () => LARGE],
  messages: ["worker", "message", () => "{}", "-peer"],
  calls: ["worker", "call", () => "{}", "-peer"],
  alarms: ["worker", "alarm", () => "{}", ""],
};

let isStopped = false;
parentPort.once("message", () => (isStopped = true));
const client = kind === "yjs" ? edit : request;
await Promise.all(Array.from({ length: clients }, (_, i) => client(`${prefix}-${i}`)));
process.exit();

async function edit(room) {
  const editors = await Editors.open(port, room);
  for (; !isStopped; Atomics.add(done, 0, 1)) await editors.edit();
  editors.close();
}

async function request(name) {
  const [type, method, args, receiver] = REQUESTS[kind];
  const connection = new Connection(port);
  let count = 0;
  for (; !isStopped; Atomics.add(done, 0, 1)) {
    assert.equal(await call(connection, `${type}/${name}/${method}`, args()), ++count);
    // Otherwise work could pile up behind the calls, and would not be paid for.
    if (receiver !== undefined && count % 32 === 0) await arrived(count - 32);
  }
  if (receiver !== undefined) assert.equal(await arrived(count), count);

  async function arrived(least) {
    for (let tries = 0; ; tries++) {
      const arrivals = await call(connection, `${type}/${name}${receiver}/arrivals`, "{}");
      if (arrivals >= least) return arrivals;
      assert(tries < 600, `${name} has had ${arrivals} arrivals of ${least}`);
      await sleep(50);
    }
  }
}

/** Repeats a call under one key until it has its result. */
async function call(connection, target, body) {
  const request = { headers: add("").headers, path: `/v1/objects/${target}`, body };
  for (let retries = 0; ; retries++) {
    const answer = await connection.post(request);
    if (answer.status === 200) return Number(answer.body);
    const mayRetry = answer.status === 0 || JSON.parse(answer.body).retryable;
    assert(retries < 300 && mayRetry, `${target} got ${answer.body}`);
    await sleep(100);
  }
}
