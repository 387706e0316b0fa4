import { once } from "node:events";
import os from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import { checkDistinct, Tally } from "./tally.mjs";

/** Runs one job against running servers, and returns its figures. Throws on a wrong answer. */
export async function runJob(servers, job) {
  const tally = Tally.of(job.names);
  const threads = startThreads(job, tally);
  const results = Promise.all(threads.map((thread) => once(thread, "message")));
  try {
    // The threads say nothing until they are stopped, unless one of them throws.
    const figures = await Promise.race([measure(servers, job, tally), results]);
    threads.forEach((thread) => thread.postMessage("stop"));
    checkDistinct((await results).map(([values]) => values));
    return { ...figures, failures: tally.failures() };
  } finally {
    await Promise.all(threads.map((thread) => thread.terminate()));
  }
}

function startThreads({ system, ports, prefix, names, clients }, tally) {
  const count = Math.min(os.availableParallelism(), clients);
  return Array.from({ length: count }, (_, index) => {
    const share = Math.floor((clients + index) / count);
    const workerData = { system, ports, prefix, names, clients: share, tally: tally.shared };
    return new Worker(new URL("clients.mjs", import.meta.url), { workerData });
  });
}

async function measure(servers, job, tally) {
  await sleep(job.warmUpSeconds * 1000);
  await servers.until("every name's first write", async () => tally.hasAnsweredEveryName());

  const serverMicros = servers.cpuMicros();
  const clientUsage = process.cpuUsage();
  const startMillis = performance.now();
  const sinceMark = tally.mark();
  await sleep(job.seconds * 1000);
  const micros = (performance.now() - startMillis) * 1000;
  const acknowledged = sinceMark();
  const usedMicros = servers.cpuMicros() - serverMicros;
  const { user, system } = process.cpuUsage(clientUsage);

  if (!servers.allAlive()) throw new Error(`a server died; the logs are in ${servers.folder}`);
  return {
    ...acknowledged,
    writesPerSecond: (acknowledged.writes * 1e6) / micros,
    cpuMicrosPerWrite: usedMicros / acknowledged.writes,
    serverCores: usedMicros / micros,
    clientCores: (user + system) / micros,
  };
}
