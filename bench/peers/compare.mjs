import { execFileSync } from "node:child_process";
import { parseArgs } from "node:util";
import { runJob } from "./job.mjs";
import { Servers } from "./servers.mjs";

const OPTIONS = {
  systems: ["tenure,workerd,restate,etcd,etcd-grpc", "which systems to measure"],
  jobs: ["zipf,hot", "which jobs to measure: many counters, or one"],
  "server-cores": ["0-3", "cores for all of a system's processes"],
  "client-cores": ["4-7", "cores for the client"],
  port: ["7600", "the first of 20 ports"],
  rounds: ["3", "each round starts every system afresh"],
  "warm-up": ["best", "seconds before the first job is measured; later ones get a quarter"],
  seconds: ["10", "how long each job is measured"],
  names: ["5000", "counters in the Zipf job"],
  clients: ["best", "writes in flight: a number, or several to try in turn, like 64,256"],
};

const options = readOptions();
const runs = [];
let servers;

process.on("exit", () => servers?.kill());
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
execFileSync("taskset", ["--all-tasks", "-cp", options["client-cores"], String(process.pid)]);

const systems = options.systems.split(",");
for (let round = 0; round < Number(options.rounds); round++) {
  // Each round begins with another system, so that none always follows the same one.
  for (const index of systems.keys()) await measure(systems[(round + index) % systems.length]);
}
printTable();

async function measure(name) {
  const system = await import(`./systems/${name}.mjs`);
  servers = new Servers(name, options["server-cores"], Number(options.port));
  const ports = await system.start(servers);
  const firstWarmUpSeconds =
    options["warm-up"] === "best" ? system.WARM_UP_SECONDS : Number(options["warm-up"]);
  let warmUpSeconds = firstWarmUpSeconds;
  const jobs = Object.entries({ zipf: Number(options.names), hot: 1 });
  for (const [job, names] of jobs.filter(([each]) => options.jobs.split(",").includes(each))) {
    const counts = options.clients === "best" ? [system.CLIENTS[job]] : options.clients.split(",");
    for (const clients of counts.map(Number)) {
      const prefix = `${job}-${Date.now().toString(36)}-`;
      const seconds = Number(options.seconds);
      const settings = { system: name, ports, prefix, names, clients, warmUpSeconds, seconds };
      const run = { name, job, clients, ...(await runJob(servers, settings)) };
      console.error(describe(run));
      runs.push(run);
      warmUpSeconds = firstWarmUpSeconds / 4;
    }
  }
  await servers.stop();
  servers.discard();
}

function describe(run) {
  return (
    `${run.name} ${run.job}, ${run.clients} clients: ${run.writesPerSecond.toFixed()} writes/s, ` +
    `${run.cpuMicrosPerWrite.toFixed()} us each, p50 ${run.p50Millis.toFixed(1)} ms, ` +
    `p99 ${run.p99Millis.toFixed(1)} ms, ${run.failures} failed; ` +
    `cores: servers ${run.serverCores.toFixed(1)}, client ${run.clientCores.toFixed(1)}`
  );
}

function printTable() {
  const rows = new Map();
  for (const run of runs.toSorted((one, other) => other.job.localeCompare(one.job))) {
    const title = `${run.job} | ${run.name} | ${run.clients}`;
    rows.set(title, [...(rows.get(title) ?? []), run]);
  }
  console.log(
    `Servers on cores ${options["server-cores"]}. Each cell lists the rounds. No wrong answer.\n`,
  );
  console.log(
    "| Job | System | Clients | Writes/s | CPU per write, us | p50, ms | p99, ms | Failed |",
  );
  console.log("|---|---|---|---|---|---|---|---|");
  const figures = ["writesPerSecond", "cpuMicrosPerWrite", "p50Millis", "p99Millis", "failures"];
  for (const [title, rounds] of rows) {
    const cells = figures.map((figure) => rounds.map((run) => run[figure].toFixed()).join(", "));
    console.log(`| ${title} | ${cells.join(" | ")} |`);
  }
}

function readOptions() {
  const entries = Object.entries(OPTIONS);
  const known = entries.map(([name, [usual]]) => [name, { type: "string", default: usual }]);
  const { values } = parseArgs({
    options: { ...Object.fromEntries(known), help: { type: "boolean" } },
  });
  if (values.help) {
    console.log("Usage: bench/peers/run install, and then bench/peers/run [OPTIONS]\n");
    for (const [name, [usual, meaning]] of entries) {
      console.log(`  --${name.padEnd(13)} ${meaning} (default: ${usual})`);
    }
    process.exit();
  }
  return values;
}
