// Happens: a turn calls a kept instance, which only sets a timer, and then another object, whose host dies. The first callee votes "unchanged" and lets go, so its timer fires although the transaction is rolled back. The turn starts afresh, and one purchase is noted twice.
// Should: a timer runs only if the turn that has set it is saved, and a transaction that is rolled back ends the instances that it has called. (With --control no host dies.)
const { check, defect, control, say, sleep, Cluster, THREE_NODES, write, read, must, jar, SMALL } = require('./lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { apps: [await jar('Kept.java')], ...SMALL }), { a, b } = cluster;
  await must(write(a, 'journal/j/open'));
  await must(write(a, 'purchase/p/open'));
  await must(write(b, 'stock/s/fill', { count: 10 }));
  await must(write(a, 'purchase/p/buy', { pauseMillis: 0 }));
  const owners = await Promise.all(['journal/j', 'purchase/p', 'stock/s'].map(async name => (await must(cluster.admin('GET', `objects/${name}`))).owner));
  if (`${owners}` !== 'a,a,b') throw new Error(`the owners are ${owners}`);

  const buying = write(a, 'purchase/p/buy', { pauseMillis: 2000 }, { seconds: 60 });
  await sleep(1000);
  if (!control) await b.kill();
  const bought = await must(buying);
  await sleep(1000);
  const lines = await must(read(a, 'journal/j/lines')), left = await must(read(a, 'stock/s/left'));
  say(`${bought} purchases have taken ${10 - left} from the stock, and the journal has ${JSON.stringify(lines)}`);
  if (lines.length > bought) defect(`${bought} purchases were noted ${lines.length} times`);
  return 'no timer of a rolled-back turn has run';
});
