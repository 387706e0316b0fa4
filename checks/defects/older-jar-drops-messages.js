// Happens: a stored record gains a member. While jars are mixed, the upgraded host is away for a moment, and an old one takes its object. Every message to that object is then dropped for good.
// Should: as values.md says, "nothing is lost, and they work again under the newer jar". (With --control the jar stays the same.)
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

const SALES = 20;

check(async () => {
  const first = await jar('till-v1/Till.java'), next = control ? first : await jar('till-v2/Till.java');
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [first] });
  const { a, b, c } = cluster, upgrade = async node => { await node.kill('SIGTERM'); await node.start({ apps: [next] }).ready(); };
  await must(write(a, 'till/books/book', { cents: 0 }));
  await must(write(c, 'till/shop/sell', { cents: 0 }));

  await upgrade(a);
  await until(60, async () => await must(write(a, 'till/books/book', { cents: 0 })) === null && (await cluster.admin('GET', 'objects/till/books')).body.owner === 'a', 'the books to return');
  await must(write(a, 'till/books/book', { cents: 0 }));
  await a.kill();
  for (let i = 0; i < SALES; i++) await must(write(c, 'till/shop/sell', { cents: 1 }));
  await sleep(8000);
  say(`${SALES} sales were acknowledged while a was down`);
  await a.start({ apps: [next] }).ready();
  for (const node of [b, c]) await upgrade(node);

  await must(write(c, 'till/shop/sell', { cents: 1000 }));
  await until(90, async () => (await read(a, 'till/books/cents')).body >= 1000, 'the last sale');
  const booked = await must(read(a, 'till/books/cents')) - 1000;
  if (booked !== SALES) defect(`all hosts have the newer jar, and a later sale has been booked, but only ${booked} of ${SALES} acknowledged sales have`);
  return 'every sale was booked';
});
