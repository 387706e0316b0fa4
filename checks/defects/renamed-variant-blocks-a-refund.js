// A declared variant of a sealed type is renamed while messages with it wait. When one comes back, `Undelivered.argument` refuses its old name for ever, so nothing is refunded.
// Every rejected payment should be refunded. With --control the jar stays the same. TREE names another checkout.
const { check, defect, control, say, until, together, write, read, must, jar, Cluster, THREE_NODES } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.', first = await jar('purse-v1/Purse.java', tree), next = control ? first : await jar('purse-v2/Purse.java', tree);
  const { a, nodes } = await Cluster.start(THREE_NODES, { tree, apps: [first], flags: ['--partitions', '1'], heap: '512m' });
  const balance = () => must(read(a, 'purse/ada/balance'));
  await together(60, () => must(write(a, 'purse/ada/pay', { to: 'bob', amount: 1 })));
  if (await balance() > 80) throw new Error('too few messages are waiting');
  await Promise.all(nodes.map(node => node.kill('SIGTERM')));
  await Promise.all(nodes.map(node => node.start({ apps: [next] }).ready()));
  say(`the balance is ${await balance()}`);
  if (!await until(70, async () => await balance() === 100)) defect(`70 s after the change of jar, the balance was ${await balance()} and not 100`);
  return 'every payment was refunded';
});
