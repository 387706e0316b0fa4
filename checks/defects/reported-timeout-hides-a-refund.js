// Happens: an alarm pays, finds the warehouse closed, and has a desk refund the payment. That call times out, so it tells a monitor and throws. Once the warehouse opens, it confirms the refunded order.
// Should: no order is confirmed without a payment. (With --control the desk is quick. TREE names another build.)
const { check, defect, control, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.', way = 'reports-a-slow-refund';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Order.java', tree)] });
  const get = (name, what) => must(read(b, `order/${name}/${what}`)), call = (name, method, args) => must(write(b, `order/${name}/${method}`, args));
  await call('x-gate', 'suffer', { what: 'rejects' });
  await call('x-desk', 'suffer', { what: control ? '' : 'slow' });
  await call('x', 'begin', { way });
  await until(30, () => get(control ? 'x' : 'x-monitor', 'count'), 'a first attempt');
  await call('x-gate', 'suffer', { what: '' });
  await until(15, () => get('x', 'count'));
  const isConfirmed = await get('x', 'isConfirmed'), payments = await get('x-b', 'count');
  const state = `the order is ${isConfirmed ? '' : 'not '}confirmed, with ${payments} payments`;
  if (isConfirmed && !payments) defect(state);
  return state;
});
