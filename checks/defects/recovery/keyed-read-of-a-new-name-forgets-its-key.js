// Happens: a read-only method is called under a key on a name that was never written. After a write, the repeat gets another result, and another call under the key is applied.
// Should: promise 15: "a repeat under a key gets the first result, errors too, and another call gets key_reused", as in ac941e04. (With --control the names were written before.)
const { check, defect, control, Cluster, THREE_NODES, QUICK, write, must, newKey, show } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: QUICK }), key = newKey();
  if (control) for (const name of 'xy') await must(write(a, `counter/${name}/add`, { by: 1 }));
  const first = await must(write(a, 'counter/x/get', {}, { key }));
  await must(write(a, 'counter/x/add', { by: 5 }));
  const repeat = await write(a, 'counter/x/get', {}, { key });
  await must(write(a, 'counter/y/get', {}, { key }));
  const other = await write(a, 'counter/y/add', { by: 5 }, { key });
  const story = `the first result was ${first}, its repeat got ${show(repeat)}, and another call under a used key got ${show(other)}`;
  return repeat.body === first && other.body?.code === 'key_reused' ? story : defect(story);
});
