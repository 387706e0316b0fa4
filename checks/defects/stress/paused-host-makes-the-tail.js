// Happens: one of a region's three hosts loses a third of its time, in pauses of 60 ms, as under a
//   busy hypervisor. It keeps up, so it keeps its objects, and their writes are the cluster's tail.
// Should: its neighbours take them, so that the p99 is as before, and they return once it is well.
// With WANDER=15 the pauses go on to the next host every 15 s. With LEADS=1 each host is a store too,
//   and the tail stays, since writes pass the shard's leader wherever their object is.
// Needs four cores.
const { check, defect, say, sleep, Cluster } = require("../lib");
const { RTT } = require("../lib/outage");
const { Load, metrics } = require("./lib/load");
const { throttle } = require("./lib/slow-host");

const RATE = Number(process.env.RATE ?? 1000);
const OBJECTS = Number(process.env.OBJECTS ?? 6000);
const WANDER = Number(process.env.WANDER ?? 0);
const PAUSE_MS = Number(process.env.PAUSE_MS ?? 60);
const HOST = process.env.LEADS ? "host,store" : "host";

check(async () => {
  const layout = {
    a: process.env.LEADS ? "edge,coordinator" : "edge,store,coordinator",
    a1: HOST,
    a2: HOST,
    a3: HOST,
    b: "store,coordinator",
    c: "store,coordinator",
  };
  const flags = ["--partitions", "3", "--warm-up=false", ...RTT];
  const { a, a1, a2, a3 } = await Cluster.start(layout, { flags, heap: "1g" });
  const hosts = [a1, a2, a3];
  const name = (i) => `counter/o${i % OBJECTS}/add`;
  await new Load(a, 1000).flat(name, 10 * OBJECTS);
  let waits = [];
  new Load(a, 5000, { onAck: (call, text, began) => waits.push(Date.now() - began) }).steady(RATE, name);

  const held = () => Promise.all(hosts.map(async (it) => (await metrics(it)).host_activations));
  async function p99After(seconds) {
    waits = [];
    await sleep(1000 * seconds);
    const sorted = waits.toSorted((x, y) => x - y);
    const [p50, p99] = [0.5, 0.99].map((part) => sorted[Math.floor(part * sorted.length)]);
    say(`p50 ${p50} ms, p99 ${p99} ms, longest ${sorted.at(-1)} ms; the hosts hold ${await held()}`);
    return p99;
  }
  async function pause(host, seconds) {
    say(`${host.id} is paused for ${PAUSE_MS} ms in every ${PAUSE_MS + 120}`);
    const throttler = throttle(host.child.pid, { stopMs: PAUSE_MS, runMs: 120 });
    let p99;
    for (let passed = 0; passed < seconds; passed += 5) p99 = await p99After(5);
    throttler.kill("SIGKILL");
    await new Promise((resolve) => throttler.once("exit", resolve));
    host.child.kill("SIGCONT");
    return p99;
  }

  await p99After(10);
  const before = await p99After(5);
  if (WANDER) {
    for (let i = 0; i * WANDER < 90; i++) await pause(hosts[i % hosts.length], WANDER);
    return "the figures are above";
  }
  const during = await pause(a1, 45);
  say("a1 is well again");
  for (let i = 0; i < 6; i++) await p99After(5);
  const [back] = await held();
  const figures = `the p99 went from ${before} to ${during} ms, and a1 ended with ${back} objects`;
  return during > before + 25 || back === 0 ? defect(figures) : figures;
});
