// Happens: a turn sends a record that has a method such as isZero(), a variant with @JsonTypeInfo, or an infinite double. The turn is confirmed, the same jar refuses the message, and it is dropped.
// Should: each arrives, or fails the turn that would send it. --control sends only plain records.
const { check, defect, control, until, must, write, read, refused, show, say, jar, Cluster, THREE_NODES } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar('Payer.java')], flags: ['--partitions', '1'], heap: '512m' });
  for (const what of control ? ['plain'] : ['getter', 'variant', 'infinity']) {
    const answer = await write(a, 'payer/payer/pay', { what });
    if (refused(answer)) say(`${what}: refused (${show(answer)})`);
    else await must(answer);
  }
  await must(write(a, 'payer/payer/pay', { what: 'last' }));
  const booked = name => must(read(a, `payer/${name}/booked`));
  await until(30, async () => (await booked('payee')).last, 'the last message');
  const credits = await booked('payee'), lost = Object.keys(await booked('payer')).filter(what => !credits[what]);
  if (lost.length) defect(`these were debited and never credited, although a later message has arrived: ${lost.join(', ')}`);
  return 'each message arrived, or its turn was refused';
});
