// Happens: an alarm sends an invoice unless its card returns a receipt, a ticket or enough money, and throws for another reason. Once the card is ready, it is charged too, although a rehearsal has left the invoice out.
// Should: only the invoice is paid. (With --control the card never gets ready. TREE names another build.)
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

const WAYS = ['optional', 'tickets', 'amount'];

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Diner.java', tree)] });
  const get = (name, what) => must(read(b, `diner/${name}/${what}`)), call = (name, method, args) => must(write(b, `diner/${name}/${method}`, args));
  const found = [];
  await Promise.all(WAYS.map(async way => {
    for (const it of ['a', 'gate']) await call(`${way}-${it}`, 'suffer', { what: 'rejects' });
    await call(way, 'begin', { way });
    await until(30, async () => /closed/.test(await get(way, 'lastFailure')), 'a first attempt');
    if (!control) await call(`${way}-a`, 'suffer', { what: '' });
    await until(6, () => get(`${way}-a`, 'count'));
    await call(`${way}-gate`, 'suffer', { what: '' });
    await until(12, () => get(way, 'count'));
    const [done, card, invoice] = await Promise.all(['', '-a', '-b'].map(it => get(way + it, 'count')));
    say(`${way}: the alarm took effect ${done} times, the card paid ${card} times, and the invoice ${invoice} times`);
    if (card > 0) found.push(way);
  }));
  if (found.length) defect(`the card was charged beside the invoice: ${found.join(', ')}`);
  return 'the card was not charged';
});
