// Happens: a client's call changes another object and times out. Its retry over a socket is refused, since an alarm is half done, and that refusal replaces the key's record.
// Another call can then run under the key, and the first can never finish. Should: the other call gets key_reused, as it does if the refused retry came over HTTP.
const { check, defect, control, say, until, Cluster, THREE_NODES, jar, request, write, read, must, connect, newKey, show } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Checkout.java')] });
  const get = (name, what) => must(read(a, `checkout/${name}/${what}`)), key = newKey(), args = { how: 'in-a-hurry' };
  const once = () => request(a, 'POST', '/v1/objects/checkout/x/runNow', { body: JSON.stringify(args), headers: { 'Content-Type': 'application/json', 'Idempotency-Key': key } });
  await must(write(a, 'checkout/x/runNow', args));
  await must(write(a, 'checkout/x-wallet/setReady', { to: false }));
  const socket = await connect(a, 'checkout/x');
  await must(write(a, 'checkout/x-courier/beSlowFor', { millis: 1500 }));
  const first = await once();
  if (first.status !== 504) throw new Error(`the first attempt got ${show(first)}`);

  await must(write(a, 'checkout/x/begin', { how: 'asking-the-desk' }));
  await until(20, () => get('x', 'lastFailure'), 'the alarm to be rejected');
  if (!control) socket.send({ t: 'call', id: 1, method: 'runNow', args, key });
  const refusal = control ? (await once()).text : await until(20, () => socket.text.match(/\{[^{]*"id":1.*/)?.[0], "the socket's answer");
  if (!refusal.includes('takes no writes')) throw new Error(`the retry got ${refusal}`);
  say('the retry was refused');
  await must(write(a, 'checkout/x-wallet/setReady', { to: true }));
  await until(30, async () => await get('x', 'status') === 'booked', 'the alarm to take effect');

  const other = await write(a, 'checkout/x/note', {}, { key }), retry = await write(a, 'checkout/x/runNow', args, { key });
  const state = `another call under the key got ${show(other)}, and the first then got ${retry.text}, with ${await get('x-courier', 'count') - 1} of its calls applied`;
  if (other.body?.code !== 'key_reused' || retry.status !== 200) defect(state);
  return state;
});
