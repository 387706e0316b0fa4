// workerd: Durable Objects on the local disk, unreplicated. It has one thread, so there are four
// processes, and the client knows which of them has each name.
import fs from "node:fs";
import path from "node:path";
import { INSTALLED } from "../servers.mjs";

export const CLIENTS = { zipf: 128, hot: 32 };
export const WARM_UP_SECONDS = 8;

const PROCESSES = 4;

const WORKER = `
import { DurableObject } from "cloudflare:workers";

export class Counter extends DurableObject {
  async fetch(request) {
    const { by } = await request.json();
    this.total = (this.total ?? this.ctx.storage.kv.get("total") ?? 0) + by;
    // The output gate holds the response until this is on disk.
    this.ctx.storage.kv.put("total", this.total);
    return new Response(String(this.total));
  }
}

export default {
  fetch: (request, env) => env.counters.getByName(request.url.split("/").pop()).fetch(request),
};`;

const config = (port, disk) => `
using Workerd = import "/workerd/workerd.capnp";

const config :Workerd.Config = (
  services = [
    (name = "disk", disk = (path = "${disk}", writable = true)),
    (name = "main", worker = (
      modules = [(name = "worker", esModule = embed "worker.js")],
      compatibilityDate = "2026-01-01",
      bindings = [(name = "counters", durableObjectNamespace = "Counter")],
      durableObjectNamespaces = [
        (className = "Counter", uniqueKey = "counters", enableSql = true, preventEviction = true)],
      durableObjectStorage = (localDisk = "disk"))),
  ],
  sockets = [(name = "http", address = "127.0.0.1:${port}", http = (), service = "main")]);`;

export async function start(servers, worker = WORKER) {
  const workerd = path.join(INSTALLED, "node_modules/@cloudflare/workerd-linux-64/bin/workerd");
  const ports = Array.from({ length: PROCESSES }, (_, index) => servers.firstPort + index);
  servers.write("worker.js", worker);
  for (const port of ports) {
    const disk = path.join(servers.folder, `data-${port}`);
    fs.mkdirSync(disk);
    servers.start(port, [workerd, "serve", servers.write(`${port}.capnp`, config(port, disk))]);
    const probe = () =>
      fetch(`http://127.0.0.1:${port}/probe`, { method: "POST", body: '{"by":1}' });
    await servers.until("workerd", async () => (await probe()).ok);
  }
  return ports;
}

export const add = (name) => ({ path: `/${name}`, body: '{"by":1}' });

export const valueIn = Number;
