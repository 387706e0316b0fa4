// Happens: a subclass of a map or a list, and an array of primitives, are still changed on their way by their classes. And a class whose equals casts, or whose getter gives an empty array for null, cannot be sent.
// Should: the first arrive as they were sent or are refused, and the others arrive. (--control sends only values of other kinds.)
const { check, defect, control, until, refused, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

const CHANGING = ['escaping', 'roles', 'login', 'percents'], SOUND = ['money', 'blob'];
const OTHERS = 'plain page shape level times numbers places bags old zone sql misc where props sorted aliases bean'.split(' ');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Postbox.java')] }), found = [];
  for (const what of control ? OTHERS : [...CHANGING, ...SOUND, ...OTHERS]) {
    const answer = await write(a, 'postbox/sender/send', { what });
    if (refused(answer)) {
      if (!CHANGING.includes(what)) found.push(`${what}: ${answer.body.detail.slice(0, 70)}`);
      continue;
    }
    const sent = await must(answer), got = await until(20, () => must(read(a, `postbox/to-${what}/arrived`)), `${what} to arrive`);
    if (got !== sent) found.push(`${what}: sent ${sent}, stored ${got}`);
  }
  if (found.length) defect(found.join('; '));
  return 'each value arrived as it was sent, or was rightly refused';
});
