// Happens: a call that makes an independent call has an idempotency key of 43 letters, digits and dashes that ends in 0. After `erase` has exited with 0, that key is still spelled out in the stores, in the archive's new base and in a new backup.
// Should: `erase` replaces each mark by a hash (docs/jurisdictions.md). With --control the key has one digit more.
const { check, defect, control, tmp, write, must, ARCHIVE, mustRun, at, jar, start } = require('./kit');
const { search } = require('../lib/search');

check(async () => {
  const cluster = await start({ apps: [await jar('Till.java')] }), { a } = cluster;
  const key = 'checkout-annabel-smith-4420794600-order-'.padEnd(control ? 44 : 43, '0');
  await must(write(a, 'till/ann/pay', { to: 'bank' }, { key }));
  await mustRun('erase', 'till/ann', at(a));
  await mustRun('backup', `${tmp}/backup`, at(a));
  const places = { 'the stores': cluster.nodes, 'the archive': [ARCHIVE], 'a new backup': [`${tmp}/backup`] };
  const left = Object.keys(places).filter(it => search(/annabel-smith-\d+/g, places[it]).size);
  if (left.length) defect(`the key ${key} is still in ${left.join(', ')}`);
  return 'the key is gone';
});
