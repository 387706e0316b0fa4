// Happens: an alarm reads a secret from another object, makes a call, and is rejected by a third. Both objects are deleted. The turn's log stays, so a later backup still has the secret.
// Should: a deletion drops the log of the alarm that it drops.
const crypto = require('crypto'), fs = require('fs'), path = require('path'), zlib = require('zlib');
const { check, defect, control, tmp, say, until, Cluster, THREE_NODES, jar, request, write, read, must } = require('./lib');
const { command, urlOf } = require('./lib/backups');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Checkout.java')] });
  const get = what => must(read(a, `checkout/x/${what}`)), secret = crypto.randomBytes(16).toString('hex'), place = path.join(tmp, 'backup');
  await must(write(a, 'checkout/x-card/setStatus', { to: secret }));
  await must(write(a, 'checkout/x-wallet/setReady', { to: control }));
  await must(write(a, 'checkout/x/begin', { how: 'looking-up-the-card' }));
  await until(30, async () => (await get('lastFailure')).includes('empty') || await get('status') === 'booked', 'the alarm to ring');
  for (const name of ['x', 'x-card']) await must(request(a, 'DELETE', `/v1/admin/objects/checkout/${name}`));
  say('both objects are deleted');

  const backup = command('backup', place, '--url', urlOf(a));
  if (await backup.ended !== 0) throw new Error(backup.lastLine);
  const parts = fs.readdirSync(place, { recursive: true }).filter(it => it.endsWith('.gz'));
  if (!parts.length) throw new Error('the backup has no parts');
  if (parts.some(it => zlib.gunzipSync(fs.readFileSync(path.join(place, it))).includes(secret))) defect('a backup from after the deletion has what the alarm had read');
  return 'the backup has nothing of what the alarm had read';
});
