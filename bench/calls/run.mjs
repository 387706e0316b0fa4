#!/usr/bin/env node
// Measures calls between objects: a turn's wait, and the rate to one callee. It checks every answer.
//
//   node bench/calls/run.mjs [--tree BUILT_CHECKOUT] [--port 7400] [--seconds 5]
//
// It starts that checkout's `./tenure dev`, with round trips of 30, 80 and 150 ms. The clients and
// the calling objects are in region a. A near callee is there too, and a far one is in region c.
import assert from "node:assert";
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Connection } from "../peers/connection.mjs";

const text = (value) => ({ type: "string", default: value });
const { values: options } = parseArgs({
  options: { tree: text("."), port: text("7400"), seconds: text("5") },
});
const tenure = path.resolve(options.tree, "tenure");
const scratch = fs.mkdtempSync(path.join(os.tmpdir(), "tenure-calls-"));
const hasAtomicCalls = fs
  .readFileSync(`${options.tree}/api/src/main/java/io/tenure/api/ObjectRef.java`, "utf8")
  .includes("independently");
let names = 0;

function buildJar() {
  const env = { ...process.env, JDK_JAVA_OPTIONS: "-XshowSettings:properties" };
  const jdk = /java\.home = (.*)/.exec(spawnSync(tenure, ["node", "--help"], { env }).stderr)[1];
  const source = fs.readFileSync(new URL("Link.java", import.meta.url), "utf8");
  fs.writeFileSync(
    `${scratch}/Link.java`,
    hasAtomicCalls ? source : source.replace(".independently()", ""),
  );
  const [classes, jar] = [`${scratch}/classes`, `${scratch}/link.jar`];
  const compilerFlags = ["-parameters", "-cp", `${options.tree}/server/target/lib/*`, "-d", classes];
  execFileSync(`${jdk}/bin/javac`, [...compilerFlags, `${scratch}/Link.java`]);
  execFileSync(`${jdk}/bin/jar`, ["--create", "--file", jar, "-C", classes, "."]);
  return jar;
}

function uuid7() {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

const connections = Array.from({ length: 256 }, () => new Connection(Number(options.port)));

/** Repeats a call under one key until it has its result. */
async function call(connection, name, method, args, home = "a") {
  const request = {
    path: `/v1/objects/link/${name}/${method}`,
    headers: `Idempotency-Key: ${uuid7()}\r\nTenure-Home: ${home}\r\n`,
    body: JSON.stringify(args),
  };
  for (let retries = 0; ; retries++) {
    const { status, body } = await connection.post(request);
    if (status === 200) return { result: JSON.parse(body), retries };
    assert(retries < 300 && (status === 0 || JSON.parse(body).retryable), `${name} got ${body}`);
    await sleep(100);
  }
}

/** Each caller has an object and a connection of its own, and one turn under way at a time. */
async function measure({ kind, home, calls = 1, callers = 1, seconds = Number(options.seconds) }) {
  const callees = Array.from({ length: calls }, () => `callee-${names++}`);
  for (const callee of callees) await call(connections[0], callee, "add", {}, home);
  const from = performance.now() + 1000;
  const to = from + 1000 * seconds;
  const [results, waits] = [[], []];
  let retries = 0;
  await Promise.all(
    connections.slice(0, callers).map(async (connection) => {
      const name = `caller-${names++}`;
      for (let sentAt; (sentAt = performance.now()) < to; ) {
        const answer = await call(connection, name, "relay", { kind, callees });
        const now = performance.now();
        results.push(answer.result);
        retries += answer.retries;
        if (now >= from && now < to) waits.push(now - sentAt);
      }
    }),
  );
  for (const [i, callee] of callees.entries()) {
    const counts = results.map((result) => result[i]).sort((a, b) => a - b);
    assert(
      counts.every((count, n) => count === (kind === "reading" ? 1 : n + 2)),
      `${callee} lost or doubled a call`,
    );
    assert.equal((await call(connections[0], callee, "get", {})).result, counts.at(-1));
  }
  waits.sort((a, b) => a - b);
  return { perSecond: waits.length / seconds, medianMs: waits[waits.length >> 1], retries };
}

function* cases() {
  for (const kind of hasAtomicCalls ? ["atomic", "independent"] : ["plain"]) {
    yield { kind, home: "a", seconds: 3 };
    yield { kind, home: "a", seconds: 3, calls: 3 };
    yield { kind, home: "c", seconds: 3 };
    // Further callers of a locked callee would only wait longer, and time out.
    for (const home of ["a", "c"]) yield { kind, home, callers: kind === "atomic" ? 8 : 256 };
  }
  yield { kind: "reading", home: "a", callers: 256 };
}

const flags = ["--rtt=30,80,150", "--jvm-option=-Xmx1g", "--jvm-option=-Dtenure.heapReserveMib=0"];
const dev = spawn(
  tenure,
  ["dev", `--data=${scratch}/data`, `--port=${options.port}`, `--app=${buildJar()}`, ...flags],
  { stdio: ["ignore", "ignore", "inherit"] },
);
const ended = once(dev, "exit");
try {
  while (!fs.existsSync(`${scratch}/data/cluster.json`)) {
    assert(dev.exitCode === null, "the cluster did not start");
    await sleep(200);
  }
  // This only warms the JVMs up.
  for (const home of ["c", "a"]) {
    await measure({ kind: "independent", home, callers: 256, seconds: 10 });
  }
  console.log("kind\tcallee\tcalls\tcallers\tturns/s\tp50 ms\tretries");
  for (const each of cases()) {
    const { perSecond, medianMs, retries } = await measure(each);
    const { kind, home, calls = 1, callers = 1 } = each;
    const figures = [perSecond.toFixed(1), Math.round(medianMs), retries];
    console.log([kind, home === "a" ? "near" : "far", calls, callers, ...figures].join("\t"));
  }
} finally {
  dev.kill("SIGTERM");
  await ended;
  fs.rmSync(scratch, { recursive: true, force: true });
}
