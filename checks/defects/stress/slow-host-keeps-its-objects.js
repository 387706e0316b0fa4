// Happens: a host gets an eighth of a core, as under a CPU quota. It keeps its objects, although
//   another host stands idle, and writes wait over 10 s.
// Should: it hands them over, so that no write waits 5 s, and gets them back once it is well.
// Needs three cores. With --control the host is frozen instead.
const { check, defect, control, say, Cluster } = require("../lib");
const { RTT, confine } = require("../lib/outage");
const { watch, metrics } = require("./lib/load");
const { throttle, steadyPosts } = require("./lib/slow-host");

const RATE = 2500;
const OBJECTS = 1000;

check(async () => {
  const layout = {
    a: "edge,store,coordinator",
    a1: "host",
    b: "host,store,coordinator",
    c: "store,coordinator",
  };
  const flags = ["--partitions", "3", "--warm-up=false", ...RTT];
  const { a, a1, b } = await Cluster.start(layout, { flags, heap: "2g" });
  const held = async () => (await metrics(a1)).host_activations;
  const load = await steadyPosts(a, {
    objects: OBJECTS,
    warmUpPosts: 60000,
    mostOpen: 10000,
    rate: RATE,
  });
  await watch(10, { load }, [a, a1, b]);
  if ((await held()) < OBJECTS) throw new Error("a1 does not hold the objects");

  say(control ? "a1 freezes" : "a1 runs for 12 ms in every 100");
  const since = Date.now();
  confine(a1, [0]);
  const throttler = control ? null : throttle(a1.child.pid, { stopMs: 88, runMs: 12 });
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
