// Rivet: three engines that replicate their logs and share a bucket, and a Node.js process for each.
import { execFile } from "node:child_process";
import path from "node:path";
import { promisify } from "node:util";
import { startBucket } from "../bucket.mjs";
import { INSTALLED } from "../servers.mjs";

export const CLIENTS = { zipf: 1024, hot: 32 };
// It uploads each new actor to the bucket after a minute, and is slower until it has.
export const WARM_UP_SECONDS = 70;

const TOKEN = "peers";
const ENGINE = path.join(
  INSTALLED,
  "node_modules/@rivetkit/engine-cli-linux-x64-musl/rivet-engine",
);
const ENGINE_ENVIRONMENT = {
  RUST_LOG: "warn",
  AWS_ALLOW_HTTP: "true",
  AWS_EC2_METADATA_DISABLED: "true",
};

const actors = (port) => `
import { actor, setup } from "rivetkit";

const counter = actor({
  state: { total: 0 },
  options: { sleepTimeout: 3_600_000 },
  actions: {
    async add(context, by) {
      const total = (context.state.total += by);
      // Otherwise it would answer first, and save within a second.
      await context.saveState({ immediate: true });
      return total;
    },
  },
});

setup({ use: { counter }, endpoint: "http://127.0.0.1:${port}", token: "${TOKEN}" }).start();`;

// The queues are wider than by default, as in its makers' benchmark.
function writeConfig(servers, name, port, s3) {
  const listener = (offset) => ({ host: "127.0.0.1", port: port + offset });
  const config = {
    auth: { admin_token: TOKEN },
    guard: listener(0),
    api_peer: { ...listener(4), advertise_address: `127.0.0.1:${port + 4}` },
    metrics: { ...listener(8), hardware: { disk_probe: false } },
    pegboard: {
      gateway_port: port + 12,
      sqlite_sessions: 65536,
      node_socket_queue_capacity: 4096,
      node_actor_handles_capacity: 65536,
    },
    telemetry: { enabled: false },
    storage: {
      log_directory: servers.newFolder(`log-${name}`),
      log_shard: { max_disk_bytes: 6 * 2 ** 30, inbox_capacity: 16384, max_memory_requests: 16384 },
      cold_store: { disk_cache_bytes: 2 ** 30 },
      volume_client: { max_loaded_volumes: 65536, max_requests: 65536, open_timeout_ms: 30000 },
      log_request_capacity: 32768,
      volume_request_capacity: 8192,
      maintainer_inbox_capacity: 16384,
      maintainer_max_requests: 8192,
      max_cold_reads: 512,
      max_background_cold_reads: 64,
    },
    object_storage: { primary: { s3 } },
  };
  return servers.write(`${name}.json`, JSON.stringify(config));
}

export async function start(servers) {
  const ports = [0, 1, 2].map((index) => servers.firstPort + index);
  const bucket = await startBucket(servers, "rivet", servers.firstPort + 16);
  for (const port of ports) {
    const config = writeConfig(servers, `engine-${port}`, port, bucket.s3);
    servers.start(`engine-${port}`, [ENGINE, "--config", config], ENGINE_ENVIRONMENT);
  }
  await provision(servers, bucket);
  const headers = { Authorization: `Bearer ${TOKEN}`, "Content-Type": "application/json" };
  await servers.until("Rivet's pool", () =>
    accepts(ports[0], "/pools/default?namespace=default", { method: "PUT", headers, body: "{}" }),
  );
  for (const port of ports) {
    const file = servers.write(`actors-${port}.mjs`, actors(port));
    servers.start(`actors-${port}`, [process.execPath, file], {
      RIVETKIT_STORAGE_PATH: servers.folder,
      RIVET_INSPECTOR_DISABLE: "1",
      RIVET_LOG_LEVEL: "error",
      NODE_ENV: "production",
    });
  }
  const { path, body } = add("probe");
  for (const port of ports) {
    await servers.until("Rivet", () => accepts(port, path, { method: "POST", body }));
  }
  return ports;
}

/** Has each engine lead one partition. */
async function provision(servers, bucket) {
  const workers = await servers.until("Rivet's engines", async () => {
    const found = [...(await bucket.list()).matchAll(/node\/storage\/([0-9a-f-]{36})</g)];
    return found.length === 3 && found.map((match) => match[1]);
  });
  const config = writeConfig(servers, "operator", servers.firstPort + 3, bucket.s3);
  const env = { ...process.env, ...ENGINE_ENVIRONMENT };
  const operate = (...words) =>
    promisify(execFile)(ENGINE, ["--config", config, "storage", ...words], {
      env,
      cwd: servers.folder,
      timeout: 30_000,
    });
  // This switch, unlike the setting in the file, leaves failover and repair on.
  await servers.until("Rivet's switch", () => operate("balancing", "disable"));
  // The balancer may have been quicker, and then its layout stands.
  await servers.until("Rivet's partitions", () =>
    operate("partition", "provision", "--partitions", "3", "--workers", ...workers).catch((error) =>
      /already has/.test(error.message),
    ),
  );
}

async function accepts(port, path, request = {}) {
  const signal = AbortSignal.timeout(10_000);
  return (await fetch(`http://127.0.0.1:${port}${path}`, { ...request, signal })).ok;
}

export const add = (name) => ({
  path:
    `/gateway/counter/action/add?rvt-namespace=default&rvt-method=getOrCreate` +
    `&rvt-runner=default&rvt-token=${TOKEN}&rvt-key=${name}`,
  body: '{"args":[1]}',
});

export const valueIn = (body) => JSON.parse(body).output;
