// Happens: nothing known. Stores are scrubbed all the time, and a jurisdiction's stores are added, drained, wiped, paused and killed, under keyed writes through an edge outside.
// Should: each write applies once, each repeat gets its first result, and no text is outside. Overwritten text is then gone by the deadline.
const { check, defect, say, sleep, until, together, Cluster, THREE_NODES, jar, write, read, must, newKey, show } = require('../lib');
const { command, urlOf } = require('../lib/backups');
const { callOf } = require('../lib/dossiers');
const { search, listed } = require('../lib/search');

const DEADLINE_S = 20, CALLERS = 6, EACH = 10;

check(async () => {
  const flags = ['--partitions=1', '--warm-up=false', '--initial-stores=4', `--erase-within=${DEADLINE_S}s`];
  const cluster = await Cluster.start({ ...THREE_NODES, d: 'host,store' }, { flags, apps: [await jar('Dossier.java')], heap: '512m' }), { a, b, c, d } = cluster;
  const run = async (...args) => { const it = command(...args, '--url', urlOf(a)); if (await it.ended !== 0) throw new Error(it.lastLine); say(args.join(' ')); };
  const counts = Array(CALLERS * EACH).fill(0), calls = [];
  let isLoaded = true, longestMs = 0;
  const load = together(CALLERS, async caller => {
    for (let n = 0; isLoaded; n++, await sleep(60)) {
      const i = caller * EACH + n % EACH, key = n % 3 ? newKey() : `order-${n}`, began = Date.now();
      const call = node => write(node, callOf(`eu/${i}`, 'note'), { text: 'SECRET.' }, { key, seconds: 90 }), answer = await call(a);
      if (answer.body !== `SECRET.${++counts[i]}`) defect(`write ${counts[i]} to eu/${i} got ${show(answer)}`);
      longestMs = Math.max(longestMs, Date.now() - began);
      calls.push({ call, answer });
      await must(write(a, `register/eu%2F${caller}/set`, { value: 'OVERWRITTEN.' }, { seconds: 90 }));
    }
  });
  const outside = when => { const left = search(/SECRET\.|OVERWRITTEN\./g, [a]); if (left.size) defect(`${when}: ${listed(left)}`); };
  await sleep(3000);
  await run('jurisdiction', 'add', 'eu', '--regions=b,c,d', '--prefix=eu/');
  outside('once it holds');

  await cluster.add('b1', 'store').start().ready();
  const shardsOfB = async () => (await cluster.admin('GET', 'status')).body?.groups.filter(it => it.home === 'b' && it.jurisdiction && it.leader && it.hosts.length).map(it => String(it.id));
  await until(60, async () => (await shardsOfB())?.length === 2, "the new store's shard");
  await run('move-shares', ...await shardsOfB(), '0-511');
  for (const [node, isWiped] of [[c, false], [d, true], [a, true]]) {
    await node.kill();
    if (isWiped) node.wipe();
    await node.start().ready();
    say(`${node.id} is back, after ${calls.length} writes`);
    await sleep(4000);
  }
  c.child.kill('SIGSTOP');
  await sleep(15000);
  c.child.kill('SIGCONT');
  await sleep(5000);
  await cluster.drain(cluster.b1, 60);
  isLoaded = false;
  await load;
  for (let caller = 0; caller < CALLERS; caller++) await must(write(a, `register/eu%2F${caller}/set`, { value: 1 }));
  const deadline = sleep(DEADLINE_S * 1000).then(() => search(/OVERWRITTEN\./g, cluster.nodes));
  await together(8, async first => {
    for (let i = first; i < calls.length; i += 8) {
      const again = await calls[i].call(a);
      if (again.text !== calls[i].answer.text) defect(`a write got ${calls[i].answer.text}, and its repeat ${show(again)}`);
    }
  });
  for (const [i, count] of counts.entries()) if (await must(read(b, callOf(`eu/${i}`, 'count'))) !== count) defect(`eu/${i} does not count ${count}`);
  outside('in the end');
  if ((await deadline).size) defect(`past the deadline: ${listed(await deadline)}`);
  return `${calls.length} writes applied once and stayed inside; the longest took ${longestMs} ms`;
});
