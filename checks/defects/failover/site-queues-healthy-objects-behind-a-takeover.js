// Happens: a site's nearest region is lost, and many slow calls wait for its objects. The site's first calls to objects of a healthy region queue behind those, for up to a call's whole 10 s.
// Should: those objects' owner and shard are well and within the site's reach, so they are served at once, as in 0.4.0. This allows 3 s.
// With --control the healthy objects are called through a second site that has no such backlog. --tree=DIR runs another build. It needs 20,000 file descriptors.
const path = require('path');
const { check, defect, control, say, sleep, together, Cluster, THREE_NODES, jar, write } = require('../lib');
const { Line, writeAll } = require('../lib/outage');

const tree = process.argv.find(arg => arg.startsWith('--tree='))?.slice(7) ?? '.';
const NEAR = 16000, FAR = 120, MILLIS = 500;
const RTT = 'a-b=30,a-c=80,b-c=150,s-a=5,s-b=35,s-c=85,t-a=5,t-b=35,t-c=85';

check(async () => {
  const apps = [await jar(path.join(__dirname, 'types/Waiter.java'), tree)];
  const cluster = await Cluster.start({ ...THREE_NODES, s: 'edge', t: 'edge' }, { tree, apps, flags: ['--rtt', RTT], heap: '2g' });
  const { a, c, s, t } = cluster, near = i => `waiter/near${i}/work`, far = i => `counter/far${i}/add`;
  await writeAll(a, NEAR, 300, near, '{"millis":0}');
  await writeAll(c, FAR, 20, far);
  for (const site of [s, t]) await writeAll(site, 500, 100, i => `counter/warm${i}/add`);
  const lines = [], refusals = {};
  while (lines.push(new Line(s)) < NEAR) if (lines.length % 200 === 0) await sleep(30);

  say('a is killed');
  await a.kill();
  await sleep(3000);
  let done = 0;
  lines.forEach((line, i) => line.insist(near(i), `{"millis":${MILLIS}}`, ({ status }) => refusals[status] = (refusals[status] ?? 0) + 1).then(() => done++));
  await sleep(300);

  const waits = await together(FAR, async i => {
    await sleep(200 * i);
    const began = Date.now(), { status } = await write(control ? t : s, far(i), { by: 1 }, { seconds: 45 });
    return status === 200 ? (Date.now() - began) / 1000 : Infinity;
  });
  say(`${done} of ${NEAR} slow calls are done, with refusals ${JSON.stringify(refusals)}`);
  say(`waits of c's objects, in s: ${waits.map(wait => wait.toFixed(1)).join(' ')}`);
  const late = waits.filter(wait => wait > 3);
  if (late.length) defect(`${late.length} of ${FAR} healthy objects took no write for over 3 s, and up to ${Math.max(...waits)} s`);
  return `the longest wait was ${Math.max(...waits)} s`;
});
