// Runs the real nginx on deploy/nginx.conf, with only its names, ports and paths replaced.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

const SHIPPED = new URL("../../../deploy/nginx.conf", import.meta.url);
const TEMPORARY_FILES = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];

/** Returns its URL. `change` may alter the configuration, and nginx stops when the test ends. */
export async function startNginx(t, options) {
  // Another process may take a free port before nginx does.
  for (let attempt = 0; attempt < 5; attempt++) {
    const port = await freePort();
    if (await startsOn(port, t, options)) {
      return `https://127.0.0.1:${port}`;
    }
  }
  assert.fail("nginx does not start");
}

async function startsOn(port, t, { edges, certificates, change = (text) => text }) {
  const folder = mkdtempSync(join(tmpdir(), "tenure-nginx-"));
  const site = change(readFileSync(SHIPPED, "utf8"))
    .replace(/edge-(\d)\.example:7400/g, (_, number) => new URL(edges[number - 1]).host)
    .replace("listen 443", `listen 127.0.0.1:${port}`)
    .replace("server_name tenure.example", "server_name localhost")
    .replaceAll("/etc/nginx/tenure", certificates)
    .replace("/var/log/nginx", folder);
  const paths = TEMPORARY_FILES.map((kind) => `${kind}_temp_path ${kind};`).join("\n");
  const main = "daemon off; master_process off; pid nginx.pid; error_log stderr; events {}";
  writeFileSync(join(folder, "nginx.conf"), `${main}\nhttp {\n${paths}\n${site}}`);

  const nginx = spawn("nginx", ["-p", folder, "-c", "nginx.conf"], {
    env: { PATH: `${process.env.PATH}:/usr/sbin` },
    stdio: ["ignore", "inherit", "pipe"],
  });
  let said = "";
  nginx.stderr.on("data", (text) => {
    said += text;
    process.stderr.write(text);
  });
  const exit = once(nginx, "close");
  t.after(async () => {
    nginx.kill("SIGKILL");
    await exit;
    rmSync(folder, { recursive: true });
  });

  // It writes this file once it listens.
  while (!existsSync(join(folder, "nginx.pid")) && nginx.exitCode === null) {
    await setTimeout(50, undefined, { signal: t.signal });
  }
  if (nginx.exitCode === null) {
    return true;
  }
  await exit;
  assert.match(said, /Address already in use/, "nginx has stopped");
  return false;
}

async function freePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}
