// Happens: a backup by 0.3.0 with half-done calls is restored, backed up by the new release, and restored again. The clients' retries charge twice, with other random ids.
// Should: "A client's retry that draws an id and then calls independently therefore gets object_failed". (With --control there is one restore.)
const { check, defect, control, tmp, sleep, Cluster, THREE_NODES, QUICK, jar, write, must, once, lines, command, commandOf, succeed, urlOf, awaitRestore } = require('./lib');
const OLD = process.env.OLD_TREE ?? '../old', WAYS = ['root', 'callee', 'read', 'freeread', 'nested'];
check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { tree: OLD, heap: '512m', flags: [...QUICK, '--partitions', '1'], apps: [await jar(`${__dirname}/types/Payers.java`, OLD)] }), { a } = cluster;
  for (let i = 0; i < 5; i++) await must(write(a, `shop/warm${i}-shop/buy`));
  await Promise.all(WAYS.map(async way => {
    await must(write(a, `shop/${way}-books/work`, { millis: 0 }));
    const busy = write(a, `shop/${way}-books/work`, { millis: 4000 });
    await sleep(300);
    const first = await once(a, `shop/${way}-shop/payBy`, { way }, 'order');
    if (first.status !== 504) throw new Error(`${way} got ${first.status}`);
    await busy;
  }));
  for (let round = 0; round < (control ? 1 : 2); round++) {
    await succeed(commandOf(round ? '.' : OLD, 'backup', `${tmp}/backup${round}`, '--url', urlOf(a)));
    await awaitRestore(cluster, { tree: '.' });
    await succeed(command('restore', `${tmp}/backup${round}`, '--replace', '--url', urlOf(a)));
    await must(write(a, 'shop/warm0-shop/buy'));
  }
  const found = await Promise.all(WAYS.map(async way => [way, (await write(a, `shop/${way}-shop/payBy`, { way }, { key: 'order' })).status, (await lines(a, `${way}-card`)).length]));
  const text = found.map(([way, status, charges]) => `${way}: ${status}, ${charges} charges`).join('; ');
  return found.some(it => it[2] > 1) ? defect(text) : text;
});
