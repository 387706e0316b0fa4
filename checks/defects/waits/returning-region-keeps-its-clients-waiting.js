// Happens: a region of one small node is killed, and comes back under load. Its clients return as soon as /readyz/edge passes, and then wait longer than when it died.
// Should: no write waits longer because of the return than because of the loss. It needs five cores.
const { check, defect, sleep, say, until, request, newKey } = require('../lib');
const { RTT, confine, startCluster } = require('../lib/outage');
const { Wire, Load, metrics } = require('../stress/lib/load');

const EVERY_ROLE = 'edge,host,store,coordinator', OBJECTS = 3000, RATE = Number(process.env.RATE ?? 700), AWAY_S = 25;

check(async () => {
  const env = { _JAVA_OPTIONS: '-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1' };
  const { a, b, c } = await startCluster({ a: EVERY_ROLE, b: EVERY_ROLE, c: EVERY_ROLE }, { flags: ['--partitions', '3', ...RTT] }, () => ({ env }));
  const nodes = [a, b, c], name = (node, i) => `counter/${node.id}${i % OBJECTS}/add`;
  await Promise.all(nodes.map(node => new Load(node, 500).flat(i => name(node, i), 2 * OBJECTS)));
  nodes.forEach((node, i) => confine(node, [i]));
  confine(process.pid, [3, 4]);

  const wires = new Map(nodes.map(node => [node, Array.from({ length: 60 }, () => new Wire(node))]));
  const open = new Set();
  let isBalancedToA = true, longestMs = 0, sent = 0;
  async function write(home, i) {
    const entry = { began: Date.now() }, key = newKey();
    open.add(entry);
    for (;; await sleep(250)) {
      const edge = home === a && !isBalancedToA ? b : home;
      if ((await wires.get(edge)[i % 60].post(name(home, i), '{"by":1}', key)).code === 'ok') break;
    }
    open.delete(entry);
    longestMs = Math.max(longestMs, Date.now() - entry.began);
  }
  const began = Date.now();
  setInterval(() => { for (; sent < (Date.now() - began) * RATE / 1000; sent++) for (const node of nodes) write(node, sent); }, 4);

  async function longestIn(seconds) {
    let most = 0;
    for (let passed = 0; passed < seconds; passed += 2.5) {
      await sleep(2500);
      const [oldest] = open, ms = Math.max(longestMs, Date.now() - (oldest?.began ?? Date.now()));
      longestMs = 0;
      most = Math.max(most, ms);
      metrics(a).then(it => say(`longest ${ms} ms, ${open.size} open; a holds ${it.host_activations ?? 0} objects`));
    }
    return most;
  }

  await longestIn(10);
  say('a is killed');
  isBalancedToA = false;
  await a.kill();
  const duringLoss = await longestIn(AWAY_S);
  say('a starts');
  a.start({ env });
  confine(a, [0]);
  until(60, async () => (await request(a, 'GET', '/readyz/edge', { timeout: 2000 })).status === 200).then(() => { isBalancedToA = true; say('its clients return'); });
  a.ready().then(() => say('a is ready'));
  const duringReturn = await longestIn(60);
  const figures = `a write waited ${duringLoss} ms for the loss, and ${duringReturn} ms for the return`;
  return duringReturn > duringLoss ? defect(figures) : figures;
});
