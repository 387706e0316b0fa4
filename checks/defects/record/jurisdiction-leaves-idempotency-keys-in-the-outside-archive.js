// After "Jurisdiction eu holds", the archive outside still has the idempotency keys of the objects that were brought in, as plain text, if their turns had made an independent call.
// An object's keys should lie only inside, apart from UUIDv7s, and its history outside should be removed.
const path = require('path');
const { check, defect, control, say, sleep, tmp, Cluster, THREE_NODES, jar, request, write, must, until } = require('../lib');
const { command, urlOf } = require('../lib/backups');
const { search, listed } = require('../lib/search');
const { searchArchive } = require(path.resolve('checks/defects/change/lib/archive'));

check(async () => {
  const flags = ['--warm-up=false', '--partitions=1', '--initial-stores=4', `--archive=${tmp}/archive`, `--archive-of=eu=${tmp}/archive-eu`];
  const { a, b } = await Cluster.start({ ...THREE_NODES, d: 'edge,host,store' }, { tree: process.env.TREE ?? '.', heap: '512m', flags, apps: [await jar(path.join(__dirname, 'types/Payments.java'))] });
  let count = 0, isOver = false;
  async function pay(n) {
    const name = `eu%2F${n}`, headers = { 'Idempotency-Key': `paid-by-ann${n}@example.com`, 'X-Signature': 'right' };
    await must(write(a, `order/${name}/open`, { ownSecret: 'right', givesRequestIds: false }, { key: `opened-by-ann${n}@example.com` }));
    if (!control) await until(60, async () => (await request(a, 'POST', `/v1/http/order/${name}/webhook`, { body: '{}', headers })).status === 200, 'a payment');
  }
  while (count < 12) await pay(count++);
  await sleep(4000);
  const KEYS = /\w+-by-ann\d+@example\.com/g;
  say(`before, the archive has ${searchArchive(KEYS, `${tmp}/archive`).size} keys`);
  const traffic = process.env.TRAFFIC && (async () => { while (!isOver) await pay(count++); })();
  const declaration = command('jurisdiction', 'add', 'eu', '--regions=b,c,d', '--prefix=eu/', '--url', urlOf(b));
  if (await declaration.ended !== 0) throw new Error(declaration.output.slice(-300));
  say(declaration.lastLine);
  isOver = true;
  await traffic;
  await sleep(5000);
  const left = searchArchive(KEYS, `${tmp}/archive`, search(KEYS, [a]));
  if (left.size) defect(`${left.size} keys of ${count} orders lie outside: ${listed(left).slice(0, 500)}`);
  return `no key of ${count} orders lies outside`;
});
