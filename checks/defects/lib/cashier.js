// Runs plans of types/Cashier.java whose accounts reject their payments at first, and then recover.
const { defect, until, Cluster, THREE_NODES, jar, write, read, must } = require('.');

module.exports = async function settle(plans) {
  const tree = process.env.TREE ?? '.';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Cashier.java', tree)] });
  const count = name => must(read(b, `cashier/${name}/count`)), call = (name, method, args) => must(write(b, `cashier/${name}/${method}`, args));
  const results = await Promise.all(plans.map(async plan => {
    const x = plan.replaceAll(' ', '_'), suffer = (suffix, what) => call(`${x}-${suffix}`, 'suffer', { what });
    for (const suffix of ['f', 'p', 'desk']) await suffer(suffix, '');
    for (const suffix of ['a', 'o0']) await suffer(suffix, 'rejects');
    await suffer('gate', 'slow');
    await call(x, 'begin', { plan });
    await until(30, () => must(read(b, `cashier/${x}/lastFailure`)), 'a first attempt');
    for (const suffix of ['a', 'o0', 'gate']) await suffer(suffix, '');
    await until(15, () => count(`${x}-a`));
    const [card, invoices] = [await count(`${x}-a`), await count(`${x}-f`)];
    return { card, text: `${plan}: ${card} by card ${plan.includes('undoes') ? 'after the refund' : `and ${invoices} by invoice`}` };
  }));
  const state = results.map(it => it.text).join('; ');
  if (results.some(it => it.card)) defect(state);
  return state;
};
