// A backup is taken while `jurisdiction add` is dropping the results of keys outside. In a cluster that is restored from it, repeats of writes that are minutes old get key_expired.
// They should get their first results, as they do from a backup that is taken afterwards (--control).
const fs = require('fs');
const { check, defect, control, tmp, say, sleep, until, together, request, write, must, newKey, Cluster, THREE_NODES } = require('../lib');
const { command, urlOf } = require('../lib/backups');

const WRITES = 200000, QUICK = ['--partitions=1', '--warm-up=false'];
const inParallel = (count, fn) => { let next = 0; return together(64, async () => { while (next < count) await fn(next++); }); };
const bytesIn = folder => fs.readdirSync(folder, { recursive: true }).reduce((sum, name) => sum + fs.statSync(`${folder}/${name}`).size, 0);

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: QUICK, heap: '700m' }), { a } = cluster;
  const run = async (...args) => { const running = command(...args, '--url', urlOf(a)); if (await running.ended !== 0) throw new Error(`${args[0]}: ${running.lastLine}`); };
  const declare = () => run('jurisdiction', 'add', 'eu', '--regions=a,b,c', '--prefix=eu/');
  const places = n => [`${tmp}/backup${n}`, `--place-of=eu=${tmp}/backup${n}-eu`];
  const keys = [], results = [], add = i => write(a, `counter/eu%2F${i % 100}/add`, { by: 1 }, { key: keys[i] ??= newKey() });
  await inParallel(WRITES, async i => results[i] = await must(add(i)));
  say(`${WRITES} writes are acknowledged`);

  let holds = false, chosen;
  const declaring = declare().then(() => holds = true);
  if (control) {
    await declaring;
    await run('backup', ...places(chosen = 0));
  }
  else await until(100, async () => /results of keys/.test((await request(a, 'GET', '/v1/admin/status')).text), 'the purge');
  // A mark is smaller than a result. So of the backups that have the keys' rows outside, the smallest has the most marks.
  const taken = [];
  let isPast = control;
  await together(isPast ? 0 : 3, async lane => {
    for (await sleep(lane * 1200); !isPast;) {
      const n = taken.push({}) - 1;
      await run('backup', ...places(n));
      taken[n] = { n, bytes: bytesIn(`${tmp}/backup${n}`) };
      say(`backup ${n} has ${taken[n].bytes} bytes outside, and ${bytesIn(`${tmp}/backup${n}-eu`)} inside`);
      isPast ||= holds || taken[n].bytes < 100_000;
    }
  });
  chosen ??= taken.filter(it => it.bytes >= 100_000).sort((one, other) => one.bytes - other.bytes)[0]?.n;
  if (chosen === undefined) throw new Error('no backup came during the purge');

  await declaring;
  await together(3, async i => { await cluster.nodes[i].kill(); cluster.nodes[i].wipe(); });
  for (const node of cluster.nodes) node.start({ flags: [...QUICK, '--await-restore'] });
  await until(120, async () => (await request(a, 'POST', '/v1/admin/init')).body?.cluster, 'the new cluster');
  await declare();
  await run('restore', ...places(chosen), '--replace');
  const wrong = [];
  await inParallel(WRITES / 10, async n => { const answer = await add(n * 10); if (answer.body !== results[n * 10]) wrong.push(answer); });
  if (wrong.length) defect(`${wrong.length} of ${WRITES / 10} repeats did not get their first result, such as ${wrong[0].text}`);
  return `all ${WRITES / 10} repeats got their first results`;
}, 500);
