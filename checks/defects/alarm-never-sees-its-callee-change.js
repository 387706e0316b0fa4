// Happens: an alarm reads an object, calls it, and then throws. If that read would now have it skip the call, every run with fresh reads is dropped. So one alarm misses a cancellation and
// later charges for it, and one that books only if it has not yet booked fails for ever. Should: both see the fresh answer and take effect, since neither makes a call in place of another.
const { check, defect, control, say, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Checkout.java')] });
  const get = (name, what) => must(read(a, `checkout/${name}/${what}`)), setReady = (name, to) => must(write(a, `checkout/${name}/setReady`, { to }));
  const ends = (name, seconds) => until(seconds, async () => await get(name, 'status') !== 'new'), found = [];
  await must(write(a, 'checkout/warm/runNow', { how: 'unless-booked' }));
  for (const [name, how] of [['x', control ? 'asking-the-desk' : 'asking-the-seat'], ['y', control ? 'in-any-case' : 'unless-booked']]) {
    await setReady(`${name}-wallet`, false);
    await must(write(a, `checkout/${name}/begin`, { how }));
    await until(20, async () => (await get(name, 'lastFailure')).includes('empty'), 'the first attempt to throw');
  }
  await Promise.all([setReady('x-seat', false), setReady('x-desk', false), setReady('y-wallet', true)]);
  say('x is cancelled, and the wallet of y is filled');

  if (!await ends('x', 20)) {
    await setReady('x-wallet', true);
    await ends('x', 40);
  }
  if (await get('x', 'status') !== 'cancelled') found.push(`the cancelled order is "${await get('x', 'status')}", with ${await get('x-wallet', 'count')} charges`);
  if (!await ends('y', 10)) found.push(`the other has not taken effect: ${await get('y', 'lastFailure')}`);
  if (found.length) defect(found.join('; '));
  return 'both alarms took effect';
});
