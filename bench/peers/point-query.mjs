// The nodes' CPU for a SQL point query, beside that for a map's get through the same edges.
// Usage: taskset -c 4-7 node bench/peers/point-query.mjs [--server-cores 0-3] [--names 5000]
import { parseArgs } from "node:util";
import { Connection } from "./connection.mjs";
import { Servers } from "./servers.mjs";
import { add, start } from "./systems/tenure-sql.mjs";

const ROWS = 10;
const CLIENTS = 64;
const UNMEASURED_ROUNDS = 6;
const MEASURED_ROUNDS = 3;

const { values: options } = parseArgs({
  options: {
    "server-cores": { type: "string", default: "0-3" },
    port: { type: "string", default: "7600" },
    names: { type: "string", default: "5000" },
    calls: { type: "string", default: "80000" },
  },
});
const names = Number(options.names);
const calls = Number(options.calls);

const servers = new Servers("point-query", options["server-cores"], Number(options.port));
process.on("exit", () => servers.kill());
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
const ports = await start(servers);
const clients = Array.from({ length: CLIENTS }, () => ports.map((port) => new Connection(port)));

await repeat(names, fill);
for (let round = -UNMEASURED_ROUNDS; round < MEASURED_ROUNDS; round++) {
  const select = await cpuMicrosOf("select");
  const get = await cpuMicrosOf("get");
  if (round < 0) continue;
  console.log(
    `select ${select.toFixed(1)} us, get ${get.toFixed(1)} us: ${(select / get).toFixed(2)} times`,
  );
}
await servers.stop();
servers.discard();

async function fill(client, name) {
  for (let id = 1; id <= ROWS; id++) {
    const note = noteOf(name, id);
    await call(client, name, "insert", { customer: `customer-${id}`, note }, add(name).headers);
    await call(client, name, "put", { id, note }, add(name).headers);
  }
}

async function cpuMicrosOf(method) {
  const before = servers.cpuMicros();
  await repeat(calls, async (client) => {
    const name = Math.floor(Math.random() * names);
    const id = 1 + Math.floor(Math.random() * ROWS);
    const note = JSON.parse(await call(client, name, method, { id }));
    if (note !== noteOf(name, id)) throw new Error(`row ${id} of book ${name} was ${note}`);
  });
  return (servers.cpuMicros() - before) / calls;
}

async function repeat(times, action) {
  let next = 0;
  await Promise.all(
    clients.map(async (client) => {
      while (next < times) await action(client, next++);
    }),
  );
}

/** Nodes that have just started may refuse a call as overloaded, and it is then sent again. */
async function call(client, name, method, parameters, headers) {
  const path = `/v1/objects/order-book/book-${name}/${method}`;
  const request = { path, headers, body: JSON.stringify(parameters) };
  for (;;) {
    const { status, body } = await client[name % client.length].post(request);
    if (status === 200) return body;
    if (status !== 429) throw new Error(`${path} answered ${status}: ${body}`);
  }
}

function noteOf(name, id) {
  return `${name}/${id}`.padEnd(108, ".");
}
