// Happens: objects are erased while their jurisdiction is being declared. Where both fall into one round of purges, the old shard hands their keys' results to a shard that has already looked for them.
// Should: once its erasure has ended, an object's text is in no file, and a retry does not give it. With --control the erasures begin once the jurisdiction holds.
const { check, defect, control, say, sleep, until, together, Cluster, THREE_NODES, request, write, must, newKey, show } = require('../lib');
const { command, urlOf } = require('../lib/backups');
const { search, listed } = require('../lib/search');

const OBJECTS = 300;

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions=1', '--warm-up=false'], heap: '512m' }), { a } = cluster;
  const keys = Array.from({ length: OBJECTS }, () => newKey()), get = i => write(a, `register/eu%2F${i}/get`, {}, { key: keys[i] });
  await together(10, async first => {
    for (let i = first; i < OBJECTS; i += 10) {
      await must(write(a, `register/eu%2F${i}/set`, { value: `SECRET-${i}.` }));
      await must(get(i));
    }
  });
  const declaring = command('jurisdiction', 'add', 'eu', '--regions=a,b,c', '--prefix=eu/', '--url', urlOf(a)), erasures = [];
  const stage = async () => (await cluster.admin('GET', 'status')).body?.jurisdictions[0]?.stage;
  await until(90, async () => await stage() === (control ? 'holds' : 'gathering'), 'the declaration');
  for (let i = 0; i < OBJECTS && (i < 20 || await stage() !== 'holds'); i++, await sleep(100)) {
    erasures.push(request(a, 'POST', '/v1/admin/erasures', { body: JSON.stringify({ objects: [`register/eu/${i}`] }) }).then(({ body }) => ({ i, round: body?.round })));
  }
  if (await declaring.ended !== 0) throw new Error(declaring.lastLine);
  const erased = (await Promise.all(erasures)).filter(it => it.round), last = Math.max(...erased.map(it => it.round));
  await until(90, async () => (await cluster.admin('GET', `erasures/${last}`)).body?.waitingFor === null, 'the last erasure');
  say(`${erased.length} of ${erasures.length} erasures were answered, and have ended in ${last} rounds`);

  const left = search(new RegExp(`SECRET-(${erased.map(it => it.i).join('|')})\\.`, 'g'), cluster.nodes);
  const retries = await Promise.all(erased.map(async ({ i }) => show(await get(i)))), given = retries.filter(it => it.includes('SECRET'));
  if (left.size || given.length) defect(`${left.size} erased texts are on disk, and retries give ${given.length} of them: ${listed(left).slice(0, 200)}`);
  return 'nothing was left of the erased objects';
});
