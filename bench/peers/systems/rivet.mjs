// Rivet: one engine on the local disk, unreplicated, and an actor in a Node.js process.
import fs from "node:fs";
import path from "node:path";
import { INSTALLED } from "../servers.mjs";

export const CLIENTS = { zipf: 128, hot: 32 };
export const WARM_UP_SECONDS = 12;

const TOKEN = "peers";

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

export async function start(servers) {
  const engine = path.join(
    INSTALLED,
    "node_modules/@rivetkit/engine-cli-linux-x64-musl/rivet-engine",
  );
  const port = servers.firstPort;
  const listener = (offset) => ({ host: "127.0.0.1", port: port + offset });
  const newFolder = (name) => fs.mkdtempSync(path.join(servers.folder, name));
  const config = {
    auth: { admin_token: TOKEN },
    guard: listener(0),
    api_peer: listener(1),
    metrics: listener(2),
    telemetry: { enabled: false },
    storage: { log_directory: newFolder("log"), auto_provision_partitions: 1 },
    object_storage: { primary: { file_system: { path: newFolder("objects") } } },
  };
  servers.start("engine", [
    engine,
    "--config",
    servers.write("engine.json", JSON.stringify(config)),
  ]);
  await servers.until("Rivet's engine", () => accepts(port, "/health"));
  servers.start("actors", [process.execPath, servers.write("actors.mjs", actors(port))], {
    RIVETKIT_STORAGE_PATH: servers.folder,
    RIVET_INSPECTOR_DISABLE: "1",
    RIVET_LOG_LEVEL: "error",
  });
  const probe = add("probe");
  await servers.until("Rivet", () =>
    accepts(port, probe.path, { method: "POST", body: probe.body }),
  );
  return [port];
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
