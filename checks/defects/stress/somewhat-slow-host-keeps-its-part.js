// Happens: one of a region's three hosts can serve only some of its calls, though it is never off
//   the CPU for long. It keeps a third of the objects, and edges refuse their calls for good.
// Should: its idle neighbours take objects over, and within a minute no write waits 2 s.
// Needs four cores.
const { check, defect, say, Cluster } = require("../lib");
const { RTT, confine } = require("../lib/outage");
const { watch, metrics } = require("./lib/load");
const { throttle, steadyPosts } = require("./lib/slow-host");

const RATE = 9000;
const OBJECTS = 6000;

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
  const load = await steadyPosts(a, {
    objects: OBJECTS,
    warmUpPosts: 200000,
    mostOpen: 40000,
    rate: RATE,
  });
  await watch(10, { load }, [a, a1, a2]);

  say("a1 runs for 1 ms in every 20");
  const slowSince = Date.now();
  confine(a1, [0]);
  // It runs too often to count as starved.
  throttle(a1.child.pid, { stopMs: 18, runMs: 1.5 });
  await watch(60, { load }, [a, a2, a3]);
  if (load.longest(slowSince) < 1) throw new Error("a1 kept up");
  const since = Date.now();
  await watch(10, { load }, [a, a2, a3]);
  const held = (await metrics(a2)).host_activations + (await metrics(a3)).host_activations;
  const figures = `after a minute a write waited ${load.longest(since)} s, and the neighbours had ${held} of ${OBJECTS} objects`;
  return load.longest(since) > 2 ? defect(figures) : figures;
});
