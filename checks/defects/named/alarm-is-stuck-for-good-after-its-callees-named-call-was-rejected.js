// Happens: an alarm calls a checkout independently. Its named charge is rejected, so it returns false, and the alarm throws. Every later attempt gets that first answer, so the alarm never succeeds although the card has been funded.
// Should: no named call has been applied, so the next attempt makes its calls anew, as in 0.4.0. With --control the alarm calls the checkout in the ordinary way.
const path = require('path'), fs = require('fs');
const { check, defect, control, until, read, write, must, Cluster, THREE_NODES, jar } = require('../lib');
const { TREE = '.' } = process.env;

check(async () => {
  const { a, nodes } = await Cluster.start(THREE_NODES, { tree: TREE, heap: '512m', flags: ['--warm-up=false'], apps: [await jar(path.resolve(__dirname, 'types/Renewal.java'), TREE)] });
  const count = name => must(read(a, `renewal/${name}/count`));
  const attempts = () => [...nodes.map(node => fs.readFileSync(`${node.data}.log`, 'utf8')).join().matchAll(/declined in attempt (\d+)/g)].map(it => it[1]);
  await must(write(a, 'renewal/ada/subscribe', { independent: !control }));
  await until(30, () => attempts().length, 'the first attempt to throw');
  await must(write(a, 'renewal/card/fund'));
  if (!await until(75, () => count('ada'))) defect(`75 s after the card was funded, it has ${await count('card')} charges. The log has the attempts ${[...new Set(attempts())]}`);
  return `the alarm has succeeded, with ${await count('card')} charge`;
});
