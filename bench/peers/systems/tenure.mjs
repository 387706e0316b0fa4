// Tenure: a plain ./tenure dev. Each name is called at one of the three edges, which is its home.
import { randomUUID } from "node:crypto";
import fs from "node:fs/promises";
import path from "node:path";

export const CLIENTS = { zipf: 1024, hot: 1024 };
// Three JVMs have their code to compile, on cores that are already full.
export const WARM_UP_SECONDS = 40;

// As a node runs by default. A variable, unlike a flag, also suits the releases that have no archive.
export const WITHOUT_ARCHIVE = { TENURE_ARCHIVE: "none" };

export async function start(servers, options = []) {
  const tenure = path.join(import.meta.dirname, "../../../tenure");
  const data = path.join(servers.folder, "data");
  const command = [tenure, "dev", "--data", data, "--port", servers.firstPort, ...options];
  servers.start("dev", command, WITHOUT_ARCHIVE);
  const cluster = await servers.until("Tenure", () => fs.readFile(path.join(data, "cluster.json")));
  return JSON.parse(cluster).nodes.map((node) => Number(new URL(node.url).port));
}

export const add = (name) => ({
  path: `/v1/objects/counter/${name}/add`,
  headers: `Idempotency-Key: ${uuid7()}\r\n`,
  body: '{"by":1}',
});

export const valueIn = Number;

export function uuid7() {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}
