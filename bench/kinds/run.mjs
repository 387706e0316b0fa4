#!/usr/bin/env node
// Measures each kind of work that an object can do, in a closed loop. It checks every answer.
//
//   node bench/kinds/run.mjs [--tree BUILT_CHECKOUT] [--kinds sql,yjs] [--server-cores 0-3]
//
// It starts that checkout's `./tenure dev`, without distance, and prints each kind's rate and the
// servers' CPU for one piece of work. Run it on other cores than the servers'.
import { execFileSync, spawnSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Worker } from "node:worker_threads";
import { INSTALLED, Servers } from "../peers/servers.mjs";
import { WITHOUT_ARCHIVE } from "../peers/systems/tenure.mjs";

/** For each of the three edges. */
const CLIENTS = {
  java: 340,
  typescript: 340,
  sql: 170,
  yjs: 170,
  messages: 170,
  calls: 170,
  alarms: 170,
  large: 8,
};

const text = (value) => ({ type: "string", default: value });
const { values: options } = parseArgs({
  options: {
    tree: text("."),
    kinds: text(Object.keys(CLIENTS).join()),
    "server-cores": text("0-3"),
    port: text("7400"),
    "warm-up": text("30"),
    seconds: text("10"),
  },
});
const tree = path.resolve(options.tree);
const kinds = options.kinds.split(",");

fs.mkdirSync(INSTALLED, { recursive: true });
const servers = new Servers("kinds", options["server-cores"], Number(options.port));
process.on("exit", () => servers.kill());
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));

const apps = [buildJar(), `${tree}/examples/mill/target/mill.jar`];
if (kinds.includes("typescript")) apps.push(`${tree}/examples/quillroom/typescript/dist/objects.zip`);
const flags = [`--data=${servers.folder}/data`, `--port=${options.port}`];
flags.push(...apps.map((app) => `--app=${app}`));
servers.start("dev", [`${tree}/tenure`, "dev", ...flags], WITHOUT_ARCHIVE);
const cluster = await servers.until("Tenure", () =>
  fs.promises.readFile(`${servers.folder}/data/cluster.json`),
);
const ports = JSON.parse(cluster).nodes.map((node) => Number(new URL(node.url).port));

console.log("kind\ta second\tµs of CPU");
for (const kind of kinds) await measure(kind);
await servers.stop();
servers.discard();

function buildJar() {
  const env = { ...process.env, JDK_JAVA_OPTIONS: "-XshowSettings:properties" };
  const { stderr } = spawnSync(`${tree}/tenure`, ["node", "--help"], { env });
  const jdk = /java\.home = (.*)/.exec(stderr)[1];
  const [classes, jar] = [`${servers.folder}/classes`, `${servers.folder}/worker.jar`];
  const source = path.join(import.meta.dirname, "Worker.java");
  const libraries = `${tree}/server/target/lib/*`;
  execFileSync(`${jdk}/bin/javac`, ["-parameters", "-cp", libraries, "-d", classes, source]);
  execFileSync(`${jdk}/bin/jar`, ["--create", "--file", jar, "-C", classes, "."]);
  return jar;
}

async function measure(kind) {
  const done = new Int32Array(new SharedArrayBuffer(4));
  const threads = ports.map((port) => {
    const prefix = `${kind}-${port}-${Date.now().toString(36)}`;
    const workerData = { kind, port, prefix, clients: CLIENTS[kind], done };
    return new Worker(new URL("clients.mjs", import.meta.url), { workerData });
  });
  // A thread that finds a wrong answer throws, which ends this process.
  const ended = Promise.all(threads.map((thread) => once(thread, "exit")));
  await sleep(1000 * Number(options["warm-up"]));
  const [before, cpuBefore, startMillis] = [done[0], servers.cpuMicros(), performance.now()];
  await sleep(1000 * Number(options.seconds));
  const count = done[0] - before;
  const perSecond = (1000 * count) / (performance.now() - startMillis);
  const micros = (servers.cpuMicros() - cpuBefore) / count;
  threads.forEach((thread) => thread.postMessage("stop"));
  await ended;
  console.log([kind, perSecond.toFixed(), micros.toFixed(1)].join("\t"));
}
