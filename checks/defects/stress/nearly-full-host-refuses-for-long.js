// Happens: one of a region's three hosts loses two thirds of its core, and is then a little short. Its
//   neighbours have room, but its callers are refused for longer than they would keep trying.
// Should: its neighbours take objects over so soon that no write waits 10 s.
// Needs six cores.
const { check, defect, say, Cluster } = require("../lib");
const { RTT, MILL, confine, crowd } = require("../lib/outage");
const { Load, watch } = require("./lib/load");

const RATE = 6600;
const OBJECTS = 30000;
const BODY = JSON.stringify({ by: 1, workMicros: 150 });

/** The busiest object gets about 2% of the calls, and the busiest tenth gets 40%. */
const skewed = () => `mill/o${Math.floor(OBJECTS * Math.random() ** 2.5)}/add`;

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
  const { a, a1, a2, a3, b, c } = await Cluster.start(layout, { flags, heap: "2g", apps: [MILL] });
  const seen = new Set();
  const onAck = (call, text) => {
    if (seen.size === seen.add(`${call} ${text}`).size) defect(`${call} gave ${text} twice`);
  };
  const cheap = JSON.stringify({ by: 1, workMicros: 0 });
  await new Load(a, 2000, { body: cheap, onAck }).flat((i) => `mill/o${i % OBJECTS}/add`, 120000);
  [a1, a2, a3].forEach((host, core) => confine(host, [core]));
  [a, b, c, process.pid].forEach((other) => confine(other, [3, 4, 5]));
  const load = new Load(a, 20000, { body: BODY, onAck }).steady(RATE, skewed);
  await watch(20, { load }, [a, a1, a2]);

  say("a1 shares its core");
  const since = Date.now();
  crowd(0);
  crowd(0);
  await watch(40, { load }, [a, a1, a2], 2);
  if (load.longest(since) < 0.4) throw new Error("a1 kept up");
  const figures = `the longest wait was ${load.longest(since)} s`;
  return load.longest(since) >= 10 ? defect(figures) : figures;
});
