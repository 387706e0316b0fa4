// Keeps the process from harming its host, whatever the bundle's code does by mistake.

import { writeSync } from "node:fs";
import { Writable } from "node:stream";
import { Worker } from "node:worker_threads";
import { Violation } from "../errors.js";

const MIB = 1024 * 1024;

/** V8 limits its heap to 512 MiB, but does not count typed arrays, or one very large array. */
const MOST_RESIDENT_BYTES = 1024 * MIB;

/** Above this a worker takes no further turn, so that none fails for what others have left. */
const BLOATED_BYTES = 384 * MIB;

const CHECK_INTERVAL_MS = 100;

/** What an ended turn has left behind may hold up the running one for so many checks. */
const MOST_CHECKS_IN_LEFTOVER = 4;

/** It has a thread of its own, since the main one may be in an endless loop. */
const WATCHER = `
  const { host, parent, isBloated, isInLeftover } = require("node:worker_threads").workerData;
  let checksInLeftover = 0;
  const isHostAlive = () => {
    try {
      return process.ppid === parent && process.kill(host, 0);
    } catch {
      return false;
    }
  };
  setInterval(() => {
    checksInLeftover = isInLeftover[0] ? checksInLeftover + 1 : 0;
    if (!isHostAlive() || checksInLeftover > ${MOST_CHECKS_IN_LEFTOVER}) {
      process.kill(process.pid, "SIGKILL");
    }
    try {
      const bytes = process.memoryUsage.rss();
      isBloated[0] = bytes > ${BLOATED_BYTES} ? 1 : 0;
      if (bytes > ${MOST_RESIDENT_BYTES}) {
        process.kill(process.pid, "SIGABRT");
      }
    } catch {
      // The code has used up the process's file descriptors.
      isBloated[0] = 1;
    }
  }, ${CHECK_INTERVAL_MS});
`;

const bloated = new Int32Array(new SharedArrayBuffer(4));

export function isBloated(): boolean {
  return Atomics.load(bloated, 0) !== 0;
}

const inLeftover = new Int32Array(new SharedArrayBuffer(4));

/** If this stays true, the process is killed, for which the host blames no object. */
export function setInLeftover(isInLeftover: boolean): void {
  inLeftover[0] = Number(isInLeftover);
}

/** Passes text to the host, and returns false if the calling code belongs to no running turn or effect. */
type Printer = (text: string) => boolean;

export function guardProcess(hostPid: number, print: Printer): void {
  printToHostsLog(print);
  // A signal to the host's whole group must not end the turns that the host is still finishing.
  for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) {
    process.on(signal, () => {});
  }
  process.exit = () => {
    throw new Violation("object code may not end the process");
  };
  // Node forgets whose microtask it was before it reports a throw, but not so for a rejection.
  globalThis.queueMicrotask = (task) => void Promise.resolve().then(() => task());
  const workerData = {
    host: hostPid,
    parent: process.ppid,
    isBloated: bloated,
    isInLeftover: inLeftover,
  };
  new Worker(WATCHER, { eval: true, execArgv: [], workerData }).unref();
}

/** Node's own streams would make the descriptor non-blocking, and the host shares it. */
function printToHostsLog(print: Printer): void {
  const log = new Writable({
    write(chunk: Buffer, _encoding, done) {
      try {
        const isPrinted = chunk.length <= MIB && print(chunk.toString());
        for (let at = 0; !isPrinted && at < chunk.length;) {
          at += writeSync(2, chunk, at);
        }
      } catch {
        // A full disk or a closed pipe is no reason for a turn to fail.
      }
      done();
    },
  });
  for (const stream of ["stdout", "stderr"]) {
    Object.defineProperty(process, stream, { value: Object.assign(log, { fd: 2 }) });
  }
}
