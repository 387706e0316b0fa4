// Happens: after `erase` has exited with 0, the archive still has the objects' idempotency keys as plain text, if their turns had made an independent call.
// Should: erase deletes "the results of their keys and their history in the archive", and only marks of keys stay (docs/jurisdictions.md). (With --control no turn makes such a call.)
const path = require('path');
const { check, defect, control, say, sleep, Cluster, THREE_NODES, SMALL, jar, source, run, request, write, must, until, ARCHIVE } = require('./lib');
const { search, listed } = require('../lib/search');
const { searchArchive } = require(path.resolve('checks/defects/change/lib/archive'));

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { ...SMALL, flags: [...SMALL.flags, '--partitions=1', `--archive=${ARCHIVE}`], apps: [await jar(source('Payments.java'))] }), { a } = cluster;
  const KEYS = /\w+-by-ann\d+@example\.com/g, names = [0, 1, 2, 3, 4, 5];
  for (const n of names) {
    const headers = { 'Idempotency-Key': `paid-by-ann${n}@example.com`, 'X-Signature': 'right' };
    await must(write(a, `order/${n}/open`, { ownSecret: 'right', givesRequestIds: false }, { key: `opened-by-ann${n}@example.com` }));
    if (!control) await until(60, async () => (await request(a, 'POST', `/v1/http/order/${n}/webhook`, { body: '{}', headers })).status === 200, 'a payment');
  }
  await sleep(4000);
  say(`before, the archive has ${searchArchive(KEYS, ARCHIVE).size} keys`);
  const { status, output } = await run(`${SMALL.tree}/tenure`, ['erase', ...names.flatMap(n => [`order/${n}`, `ledger/${n}`]), `--url=http://127.0.0.1:${a.http}`]);
  if (status) throw new Error(output.slice(-300));
  await sleep(5000);
  const left = searchArchive(KEYS, ARCHIVE, search(KEYS, cluster.nodes));
  if (left.size) defect(`${left.size} keys of ${names.length} erased orders are left: ${listed(left).slice(0, 600)}`);
  return 'no key is left';
});
