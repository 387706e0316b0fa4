// Happens: a host gets an eighth of a core, as under a CPU quota. It keeps its objects, although
//   another host stands idle, and writes wait over 10 s.
// Should: it hands them over, so that no write waits 5 s, and gets them back once it is well.
// Needs three cores. With --control the host is frozen instead.
const { spawn } = require("child_process");
const { check, defect, control, children, say, Cluster } = require("../lib");
const { RTT, confine } = require("../lib/outage");
const { Load, watch, metrics } = require("./lib/load");

const RATE = 2500;
const OBJECTS = 1000;
const BODY = JSON.stringify({ text: "x".repeat(200) });

/** Lets the process run for 12 ms in every 100. */
function throttle(pid) {
  const program = `
    const nap = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
    for (;;) {
      process.kill(${pid}, "SIGSTOP"); nap(88);
      process.kill(${pid}, "SIGCONT"); nap(12);
    }`;
  children.push(spawn(process.execPath, ["-e", program], { stdio: "ignore" }));
  return children.at(-1);
}

check(async () => {
  const layout = {
    a: "edge,store,coordinator",
    a1: "host",
    b: "host,store,coordinator",
    c: "store,coordinator",
  };
  const flags = ["--partitions", "3", "--warm-up=false", ...RTT];
  const { a, a1, b } = await Cluster.start(layout, { flags, heap: "2g" });
  const name = (i) => `chat/o${i % OBJECTS}/post`;
  const seen = new Set();
  const onAck = (call, text) => {
    if (seen.size === seen.add(`${call} ${text}`).size) defect(`${call} gave ${text} twice`);
  };
  const held = async () => (await metrics(a1)).host_activations;
  await new Load(a, 1000, { body: BODY, onAck }).flat(name, 60000);
  const load = new Load(a, 10000, { body: BODY, onAck }).steady(RATE, name);
  await watch(10, { load }, [a, a1, b]);
  if ((await held()) < OBJECTS) throw new Error("a1 does not hold the objects");

  say(control ? "a1 freezes" : "a1 runs for 12 ms in every 100");
  const since = Date.now();
  confine(a1, [0]);
  const throttler = control ? null : throttle(a1.child.pid);
  if (control) a1.child.kill("SIGSTOP");
  await watch(20, { load }, [a, b]);
  const longest = load.longest(since);

  say("a1 is well again");
  throttler?.kill("SIGKILL");
  await new Promise((resolve) => (throttler ? throttler.once("exit", resolve) : resolve()));
  a1.child.kill("SIGCONT");
  confine(a1, [0, 1, 2]);
  await watch(30, { load }, [a, a1, b]);
  const back = await held();
  const figures = `a write waited ${longest} s, and ${back} objects came back`;
  return longest > 5 || back === 0 ? defect(figures) : figures;
});
