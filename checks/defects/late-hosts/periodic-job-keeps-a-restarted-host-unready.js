// Happens: a job calls new objects whose turns wait 300 ms for another service, and rests now and then. A restarted host with idle cores then fails /readyz for minutes, so a rolling restart stalls.
// Should: only "a host that cannot carry its load stays unready" (docs/operating.md). This one carried it before its restart, and is hardly ever late.
const { check, defect, control, sleep, say, until, together, request, Cluster, THREE_NODES } = require('../lib');
const { Writers, writeAll } = require('../lib/outage');
const { hall, metric } = require('./late');

check(async () => {
  const c = await Cluster.start(THREE_NODES, { apps: [await hall()], flags: ['--rtt', 'a-b=10,a-c=10,b-c=10'] });
  const name = i => `hall/h${i % 500}/add`;
  await writeAll(c.a, 500, 20, name, '{}');
  const load = Writers.load(c.b, 1000, 200, name, '{}');
  (async () => {
    for (let n = 0; ; await sleep(5500)) {
      for (const end = Date.now() + 15000; Date.now() < end; n++) {
        const look = () => request(c.b, 'POST', `/v1/objects/hall/order${n}/look`, { body: '{"millis":300}', headers: { 'Content-Type': 'application/json', 'Tenure-Home': 'a' } });
        if (control) { await look(); await look(); } else await together(2, look);
      }
    }
  })();
  await sleep(10000);
  await c.a.kill('SIGTERM');
  await sleep(3000);
  const began = Date.now(), seconds = () => Math.round((Date.now() - began) / 1000);
  c.a.start();
  let answer, saidAt = began;
  const ready = await until(150, async () => {
    answer = await request(c.a, 'GET', '/readyz');
    if (Date.now() - saidAt > 15000) {
      saidAt = Date.now();
      say(`${answer.text.trim()}; objects ${await metric(c.a, 'host_activations')}, late ${await metric(c.a, 'host_late_seconds')} s, behind ${await metric(c.a, 'host_behind')}; longest write ${load.longest(saidAt - 15000)} s`);
    }
    return answer.status === 200;
  });
  if (!ready || seconds() > 90) defect(`/readyz failed for ${ready ? '' : 'over '}${seconds()} s after the start`);
  return `ready after ${seconds()} s`;
});
