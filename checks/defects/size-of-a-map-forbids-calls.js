// Happens: a turn asks for a map's size(), and then calls a method that writes. The count that size() stores passes for a write of the turn, so the call is refused in every attempt, and an alarm never takes effect.
// Should: a turn that has only read may call any method.
const { check, defect, control, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Basket.java')] });
  const how = control ? 'all' : 'size';
  for (const name of ['client', 'alarm']) await must(write(a, `basket/${name}/add`, { item: 'tea' }));
  const answer = await write(a, 'basket/client/checkOut', { how });
  await must(write(a, 'basket/alarm/checkOutSoon', { how }));
  const rang = await until(15, () => must(read(a, 'basket/alarm/charged')));
  if (answer.status !== 200 || !rang) defect(`the alarm has ${rang ? '' : 'not '}taken effect, and the client got ${answer.status} ${answer.body?.detail}`);
  return 'both turns made their call';
});
