// Happens: an alarm pays, finds the warehouse closed, has a desk refund the payment, and throws. The desk's call times out. In its third attempt the alarm ships anyway, and takes effect without a payment.
// Should: it does not take effect on the refunded payment. (With --control the desk is quick. TREE names another build.)
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Diner.java', tree)] });
  const get = (name, what) => must(read(b, `diner/${name}/${what}`)), call = (name, method, args) => must(write(b, `diner/${name}/${method}`, args));
  await call('x-gate', 'suffer', { what: 'rejects' });
  await call('x-desk', 'suffer', { what: control ? '' : 'slow' });
  await call('x', 'begin', { way: 'ships-anyway' });
  await until(30, async () => /closed/.test(await get('x', 'lastFailure')), 'a first attempt');
  await until(25, () => get('x', 'count'));
  const shipped = await get('x', 'count'), payments = await get('x-b', 'count');
  const state = `the order was shipped ${shipped} times, with ${payments} payments`;
  if (shipped && !payments) defect(state);
  return state;
});
