// Happens: after six spells of a few seconds without CPU, a host that has all its cores again refuses objects, and fails /readyz with "cannot keep up", for over 90 s. Further spells make it five minutes.
// Should: "The objects return once the cause is gone", after a pause of 30 s at most (docs/failures.md).
const { check, defect, control, sleep, say, until, request, Cluster, THREE_NODES } = require('../lib');
const { Writers, names } = require('../lib/outage');
const { hall, throttle } = require('./late');
const fs = require('fs');

check(async () => {
  const c = await Cluster.start(THREE_NODES, { apps: [await hall()], flags: ['--warm-up=false', '--rtt', 'a-b=10,a-c=10,b-c=10'] });
  const probes = Writers.probes(c.a, names(10, i => `hall/h${i}/add`), { body: '{}' });
  await sleep(15000);
  const count = pattern => fs.readFileSync(`${c.a.data}.log`, 'utf8').match(pattern)?.length ?? 0, readyz = () => request(c.a, 'GET', '/readyz');
  const leaves = () => count(/leaves its objects/g), returns = () => count(/takes objects/g);
  let seconds;
  for (let spell = 1; spell <= (control ? 1 : 6); spell++) {
    const began = Date.now(), end = throttle(c.a, 450, 50);
    await until(40, () => leaves() >= spell, 'the host to stand aside');
    await end();
    const ended = Date.now();
    await until(130, async () => (await readyz()).status === 200);
    seconds = Math.round((Date.now() - ended) / 1000);
    say(`spell ${spell} took ${Math.round((ended - began) / 1000)} s, and then /readyz failed for ${seconds} s; longest write ${probes.longest(began)} s`);
    if (seconds > 60) break;
    await until(130, () => returns() >= spell, 'the host to take objects again');
    await sleep(2000);
  }
  if (seconds > 60) defect(`a sound and idle host failed /readyz for ${seconds} s after its last fault`);
  return `it was ready ${seconds} s after its last fault`;
}, 420);
