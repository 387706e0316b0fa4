// A message's argument is changed on its way by its class's setter, getter, constructor or toString, and a priority queue loses its order.
// Each should arrive as it was sent, or be refused. --control sends only a plain record.
const { check, defect, control, until, must, write, read, refused, show, say, jar, Cluster, THREE_NODES } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar('Registrar.java')], flags: ['--partitions', '1'], heap: '512m' }), sent = {};
  for (const what of control ? [] : ['setter', 'getter', 'constructor', 'enum', 'queue']) {
    const answer = await write(a, 'registrar/sender/send', { what });
    if (refused(answer)) say(`${what}: refused (${show(answer)})`);
    else sent[what] = await must(answer);
  }
  sent.plain = await must(write(a, 'registrar/sender/send', { what: 'plain' }));
  const arrivals = () => must(read(a, 'registrar/receiver/arrived'));
  await until(30, async () => (await arrivals()).plain, 'the last message');
  const wrong = Object.entries(await arrivals()).filter(([what, got]) => got !== sent[what]).map(([what, got]) => `${what}: sent ${sent[what]}, stored ${got}`);
  if (wrong.length) defect(wrong.join('; '));
  return 'each value arrived as it was sent, or was refused';
});
