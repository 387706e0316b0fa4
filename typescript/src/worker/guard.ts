// Keeps the process from harming its host, whatever the bundle's code does by mistake.

import { writeSync } from "node:fs";
import { Writable } from "node:stream";
import { getHeapStatistics, setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Worker } from "node:worker_threads";
import { Violation } from "../errors.js";

const MIB = 1024 * 1024;

/** What this process's kept instances may hold together. It is 0 if it keeps none. */
const KEPT_MIB = Number(process.env.TENURE_KEPT_MIB ?? 0);

/**
 * V8 limits its heap, but does not count typed arrays, or one very large array. Kept instances are
 * not the running turn's, so what they held before it comes on top of this.
 */
const MOST_TURN_MIB = 1024;

/** Above this a worker takes no further turn, so that none fails for what others have left. */
const BLOATED_MIB = KEPT_MIB || 384;

const CHECK_INTERVAL_MS = 100;

/** What an ended turn has left behind may hold up the running one for so many checks. */
const MOST_CHECKS_IN_LEFTOVER = 4;

/** It has a thread of its own, since the main one may be in an endless loop. */
const WATCHER = `
  const { host, parent, isBloated, isInLeftover, heldMib, keptMib } = require("node:worker_threads").workerData;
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
      heldMib[0] = process.memoryUsage.rss() / ${MIB};
      isBloated[0] = heldMib[0] > ${BLOATED_MIB} ? 1 : 0;
      if (heldMib[0] > keptMib[0] + ${MOST_TURN_MIB}) {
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

/** All that the process held at the last check, and before the running turn if it keeps instances. */
const heldMib = new Int32Array(new SharedArrayBuffer(4));
const keptMib = new Int32Array(new SharedArrayBuffer(4));

export function setKeptMemoryAside(): void {
  keptMib[0] = Math.min(heldMib[0]!, KEPT_MIB);
}

/** The host gives no new instance to a process that holds this much. */
const FULL_MIB = 256;

/** Collecting a larger heap could take much of the next turn's time. V8 does it in steps. */
const MOST_COLLECTED_HEAP_MIB = 512;

const REST_PER_COLLECTION = 30;
let collect: (() => void) | undefined;
let restsUntilMs = 0;

/** V8 collects only as code allocates, and a full process may do little of that. */
export function collectEndedInstances(): void {
  const startedMs = performance.now();
  if (
    heldMib[0]! >= FULL_MIB &&
    startedMs >= restsUntilMs &&
    getHeapStatistics().used_heap_size <= MOST_COLLECTED_HEAP_MIB * MIB
  ) {
    if (!collect) {
      setFlagsFromString("--expose-gc");
      collect = runInNewContext("gc") as () => void;
    }
    collect();
    restsUntilMs = startedMs + REST_PER_COLLECTION * (performance.now() - startedMs);
  }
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
    heldMib,
    keptMib,
  };
  if (KEPT_MIB > 0) {
    // V8 would let a heap with so high a limit grow to four times its live data.
    setFlagsFromString("--heap-growing-percent=50");
  }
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
