// Restate: three nodes that keep two copies of the log, and a virtual object in a Node.js process.
import path from "node:path";
import { INSTALLED } from "../servers.mjs";

export const CLIENTS = { zipf: 256, hot: 16 };
export const WARM_UP_SECONDS = 12;

const url = (port) => `http://127.0.0.1:${port}`;

const service = (port) => `
import http2 from "node:http2";
import * as restate from "@restatedev/restate-sdk";

const counter = restate.object({
  name: "counter",
  handlers: {
    async add(context, { by }) {
      const total = ((await context.get("total")) ?? 0) + by;
      context.set("total", total);
      return total;
    },
  },
});

http2.createServer(restate.createEndpointHandler({ services: [counter] })).listen(${port}, "127.0.0.1");`;

// Finished calls' journals, kept a day by default, are of no use here. Few partitions batch better.
const config = (node, first) => `
node-name = "${node.name}"
bind-address = "127.0.0.1:${node.port}"
advertised-address = "${url(node.port)}"
listen-mode = "tcp"
auto-provision = ${node === first}
default-replication = 2
default-num-partitions = 3
default-journal-retention = "0s"
disable-telemetry = true
disable-prometheus = true
log-filter = "warn"

[metadata-client]
addresses = ["${url(first.port)}"]

[admin]
bind-address = "127.0.0.1:${node.adminPort}"

[ingress]
bind-address = "127.0.0.1:${node.ingressPort}"`;

export async function start(servers) {
  const server = path.join(
    INSTALLED,
    "node_modules/@restatedev/restate-server-linux-x64/bin/restate-server",
  );
  const nodes = [0, 1, 2].map((index) => ({
    name: `node-${index}`,
    ingressPort: servers.firstPort + index,
    adminPort: servers.firstPort + 3 + index,
    port: servers.firstPort + 6 + index,
  }));
  const servicePort = servers.firstPort + 9;
  servers.start("service", [process.execPath, servers.write("service.mjs", service(servicePort))], {
    RESTATE_LOGGING: "ERROR",
  });
  for (const node of nodes) {
    const file = servers.write(`${node.name}.toml`, config(node, nodes[0]));
    servers.start(node.name, [server, "--config-file", file]);
  }
  const register = () => accepts(nodes[0].adminPort, "/deployments", { uri: url(servicePort) });
  await servers.until("Restate to take the service", register);
  for (const { ingressPort } of nodes) {
    await servers.until("Restate", () => accepts(ingressPort, "/counter/probe/add", { by: 1 }));
  }
  return nodes.map((node) => node.ingressPort);
}

async function accepts(port, path, json) {
  const headers = { "Content-Type": "application/json" };
  const request = { method: "POST", headers, body: JSON.stringify(json) };
  const response = await fetch(url(port) + path, {
    ...request,
    signal: AbortSignal.timeout(10_000),
  });
  return response.ok;
}

export const add = (name) => ({ path: `/counter/${name}/add`, body: '{"by":1}' });

export const valueIn = Number;
