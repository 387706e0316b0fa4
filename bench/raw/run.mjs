// The servers' CPU for a raw message, beside that for a call on a socket that does the same.
// From the repository's root: node bench/raw/run.mjs java|typescript [ROUNDS]
// It starts `./tenure dev`. Each case keeps 4 requests open on each of 48 sockets, and checks every answer.
// Each socket has an object to itself, except that eight share one of `shared-notes`, and all get each write.
// The cases take turns, and the first two rounds only warm up.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { request } from "node:http";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

const [language = "java", rounds = "3"] = process.argv.slice(2);
const [SOCKETS, OPEN, MILLIS] = [48, 4, 2000];
const CASES = [
  ["notes", "echo", 40], ["notes", "write", 40], ["notes", "echo", 30_000], ["notes", "write", 30_000], ["shared-notes", "write", 40],
].flatMap((work) => [[...work, "call"], [...work, "raw"]]).concat([
  ["guarded-notes", "write", 40, "call"], ["kept-notes", "write", 40, "call"], ["kept-notes", "write", 40, "raw"], ["timed-notes", "write", 40, "raw"],
]);

const dir = mkdtempSync(`${tmpdir()}/raw-`);
function build() {
  if (language === "typescript") {
    execFileSync("typescript/build-project", ["bench/raw/typescript"]);
    return "bench/raw/typescript/dist/objects.zip";
  }
  const bin = process.env.JAVA_HOME ? `${process.env.JAVA_HOME}/bin/` : "";
  execFileSync(`${bin}javac`, ["-parameters", "-cp", "server/target/lib/*", "-d", `${dir}/classes`, "bench/raw/Notes.java"]);
  execFileSync(`${bin}jar`, ["--create", "--file", `${dir}/notes.jar`, "-C", `${dir}/classes`, "."]);
  return `${dir}/notes.jar`;
}
const dev = spawn("./tenure", ["dev", "--data", `${dir}/data`, "--archive", "none", "--app", build()], { stdio: ["ignore", "ignore", "inherit"] });
process.on("exit", () => dev.kill());
while (!existsSync(`${dir}/data/cluster.json`)) {
  if (dev.exitCode !== null) process.exit(2);
  await sleep(200);
}
const { nodes } = JSON.parse(readFileSync(`${dir}/data/cluster.json`));

/** That of the nodes and of their Node processes. */
function cpuMicros() {
  const stats = readdirSync("/proc").filter(Number).flatMap((pid) => {
    try {
      return [[Number(pid), ...readFileSync(`/proc/${pid}/stat`, "latin1").split(") ")[1].split(" ").map(Number)]];
    } catch {
      return [];
    }
  });
  const ours = stats.filter(([pid, , parent]) => nodes.some((node) => node.pid === pid || node.pid === parent));
  return ours.reduce((sum, stat) => sum + (stat[12] + stat[13] + stat[14] + stat[15]) * 10_000, 0);
}

async function open(path) {
  const headers = { Connection: "Upgrade", Upgrade: "websocket", "Sec-WebSocket-Version": 13, "Sec-WebSocket-Key": "AAAAAAAAAAAAAAAAAAAAAA==" };
  const [, tcp, head] = await once(request(`${nodes[0].url}${path}`, { headers }).end(), "upgrade");
  const socket = { onText() {}, tcp };
  let bytes = head;
  tcp.setNoDelay().on("data", (data) => {
    tcp.cork();
    for (bytes = bytes.length ? Buffer.concat([bytes, data]) : data; bytes.length >= 4 || (bytes.length >= 2 && bytes[1] < 126); ) {
      const start = bytes[1] < 126 ? 2 : 4, end = start + (bytes[1] < 126 ? bytes[1] : bytes.readUInt16BE(2));
      if (bytes.length < end) break;
      if (bytes[0] === 0x88) throw new Error(`${path} was closed: ${bytes.toString("utf8", start + 2, end)}`);
      if (bytes[0] === 0x81) socket.onText(bytes.toString("latin1", start, end));
      bytes = bytes.subarray(end);
    }
    tcp.uncork();
  });
  socket.send = (text) => {
    const head = text.length < 126 ? [0x81, 0x80 | text.length] : [0x81, 0xfe, text.length >> 8, text.length & 255];
    tcp.write(String.fromCharCode(...head, 0, 0, 0, 0) + text, "latin1");
  };
  return socket;
}

let count = 0;
async function measure([type, work, size, way], number) {
  const path = (i) => `/v1/${way === "raw" ? "raw" : "objects"}/${type}/${number}-${type === "shared-notes" ? i % 6 : i}`;
  const sockets = await Promise.all(Array.from({ length: SOCKETS }, (_, i) => open(path(i))));
  const end = Date.now() + MILLIS, before = cpuMicros();
  let answers = 0;
  await Promise.all(sockets.map((socket) => new Promise((done) => {
    const expected = new Set();
    const ask = () => {
      const id = ++count, text = `${work[0]}${id}`.padEnd(size, "lorem ");
      expected.add(`${work[0]}${id}`);
      socket.send(way === "raw" ? text : `{"t":"call","id":${id},"method":"${work}","args":{"text":"${text}"}}`);
    };
    socket.onText = (answer) => {
      if (answer.startsWith('{"t":"hello"') || answer.endsWith('"value":null}')) return;
      const text = way === "raw" ? answer : answer.slice(-2 - size, -2);
      if (type === "shared-notes" && !expected.has(/^\w\d+/.exec(text)?.[0])) return;
      if (text.length !== size || !expected.delete(/^\w\d+/.exec(text)?.[0])) throw new Error(`a wrong answer: ${answer.slice(0, 200)}`);
      answers++;
      if (Date.now() < end) ask();
      else if (!expected.size) done();
    };
    for (let i = 0; i < OPEN; i++) ask();
  })));
  const micros = (cpuMicros() - before) / answers;
  sockets.forEach(({ tcp }) => tcp.destroy());
  await sleep(200);
  return { micros, rate: answers / MILLIS * 1000 };
}

const results = CASES.map(() => []);
for (let round = -2; round < Number(rounds); round++) {
  for (const [number, each] of CASES.entries()) {
    const result = await measure(each, number);
    if (round >= 0) results[number].push(result);
  }
}
console.log(`${language}: µs of CPU for each, and answers a second`);
CASES.forEach((each, i) => console.log(each.join(" ").padEnd(30), results[i].map(({ micros }) => micros.toFixed(1).padStart(7)).join(""), "  ", results[i].map(({ rate }) => rate.toFixed(0).padStart(7)).join("")));
dev.kill();
await once(dev, "exit");
rmSync(dir, { recursive: true });
