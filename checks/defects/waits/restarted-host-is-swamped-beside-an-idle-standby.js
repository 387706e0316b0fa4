// Happens: a restarted host has an eighth of a core. It is handed more objects than it can serve and keeps them, so their writes wait far over 10 s beside two warm standbys.
// Should: it takes and keeps only what it can serve, so no write waits more than 10 s. With --control it has the core to itself. It needs six cores.
const { check, defect, control, sleep, say, jar } = require('../lib');
const { RTT, confine, crowd, startCluster, writeAll, Writers, observe } = require('../lib/outage');

const EVERY_ROLE = 'edge,host,store,coordinator', OBJECTS = 3000, RATE = Number(process.env.RATE ?? 600), NEIGHBOURS = Number(process.env.NEIGHBOURS ?? 7);
const someCall = () => `chore/a${Math.random() < 0.5 ? Math.floor(OBJECTS ** Math.random()) - 1 : Math.floor(OBJECTS * Math.random())}/add`;

check(async () => {
  const { a, a1, b, c } = await startCluster({ a: 'edge,store,coordinator', a1: 'host', b: EVERY_ROLE, c: EVERY_ROLE }, { apps: [await jar(`${__dirname}/types/Chore.java`)], flags: ['--partitions', '3', ...RTT] });
  await writeAll(a, OBJECTS, 200, i => `chore/a${i}/add`);
  await a1.kill('SIGTERM');
  for (const other of [a, b, c, process.pid]) confine(other, [1, 2, 3, 4, 5]);
  const load = Writers.load(a, RATE, 12000, someCall);
  await sleep(3000);

  a1.start();
  await sleep(7000);
  confine(a1, [0]);
  say(`a1 has started again, and shares a core with ${control ? 0 : NEIGHBOURS} busy processes`);
  for (let i = 0; i < (control ? 0 : NEIGHBOURS); i++) crowd(0);
  a1.ready().then(() => say('a1 is ready'));
  const since = Date.now();
  await observe(50, { load });
  const figures = `a write waited ${load.longest(since)} s. Refusals: ${JSON.stringify(load.refusals)}`;
  return load.longest(since) > 10 ? defect(figures) : figures;
});
