// Happens: one of a region's three hosts can serve only some of its calls, though it is never off
//   the CPU for long. It keeps a third of the objects, and edges refuse their calls for good.
// Should: its idle neighbours take objects over, and within a minute no write waits 2 s.
// Needs four cores.
const { spawn } = require("child_process");
const { check, defect, children, say, Cluster } = require("../lib");
const { RTT, confine } = require("../lib/outage");
const { Load, watch, metrics } = require("./lib/load");

const RATE = 9000;
const OBJECTS = 6000;
const BODY = JSON.stringify({ text: "x".repeat(200) });

/** Lets the process run for about 1 ms in every 20, which is too often for it to count as starved. */
function throttle(pid) {
  const program = `
    const nap = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
    for (;;) {
      process.kill(${pid}, "SIGSTOP"); nap(18);
      process.kill(${pid}, "SIGCONT"); nap(1.5);
    }`;
  children.push(spawn(process.execPath, ["-e", program], { stdio: "ignore" }));
}

check(async () => {
  const layout = {
    a: "edge,store,coordinator",
    a1: "host",
    a2: "host",
    a3: "host",
    b: "store,coordinator",
    c: "store,coordinator",
  };
  const flags = ["--partitions", "3", "--warm-up=false", "--cores", "1", ...RTT];
  const { a, a1, a2, a3 } = await Cluster.start(layout, { flags, heap: "1g" });
  const name = (i) => `chat/o${i % OBJECTS}/post`;
  const seen = new Set();
  const onAck = (call, text) => {
    if (seen.size === seen.add(`${call} ${text}`).size) defect(`${call} gave ${text} twice`);
  };
  await new Load(a, 1000, { body: BODY, onAck }).flat(name, 200000);
  const load = new Load(a, 40000, { body: BODY, onAck }).steady(RATE, name);
  await watch(10, { load }, [a, a1, a2]);

  say("a1 runs for 1 ms in every 20");
  const slowSince = Date.now();
  confine(a1, [0]);
  throttle(a1.child.pid);
  await watch(60, { load }, [a, a2, a3]);
  if (load.longest(slowSince) < 1) throw new Error("a1 kept up");
  const since = Date.now();
  await watch(10, { load }, [a, a2, a3]);
  const held = (await metrics(a2)).host_activations + (await metrics(a3)).host_activations;
  const figures = `after a minute a write waited ${load.longest(since)} s, and the neighbours had ${held} of ${OBJECTS} objects`;
  return load.longest(since) > 2 ? defect(figures) : figures;
});
