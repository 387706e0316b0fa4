// Happens: ten alarms call one office independently. It numbers an invoice, books it by an unnamed call, and charges by a named one. Nothing fails or throws, but the ledger gets invoices twice, and one number for several customers.
// Should: ten invoices, each booked once, as in 0.4.0. With --control, clients ask for the renewals at once.
const path = require('path');
const { check, defect, control, together, until, read, write, must, Cluster, THREE_NODES, jar } = require('../lib');
const { TREE = '.' } = process.env, CUSTOMERS = 10;

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { tree: TREE, heap: '512m', flags: ['--warm-up=false'], apps: [await jar(path.resolve(__dirname, 'types/Invoicing.java'), TREE)] });
  const get = call => must(read(a, `invoicing/${call}`)), at = Date.now() + 6000;
  await together(CUSTOMERS, i => must(write(a, `invoicing/c${i}/${control ? 'renew' : 'subscribe'}`, control ? { customer: `c${i}` } : { customer: `c${i}`, at })));
  await together(CUSTOMERS, i => until(60, () => get(`c${i}/count`), 'a renewal'));
  const booked = await get('ledger/count'), what = `the office has made ${await get('office/count')} invoices, and the ledger has ${booked}:${await get('ledger/text')}`;
  return booked > CUSTOMERS ? defect(what) : what;
});
