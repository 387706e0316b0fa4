// A Java subscriber answers a reset as the documents say: it closes its subscription, reads the state and subscribes afresh.
// Closing interrupts its own thread, so the read fails, and that is reported nowhere. It should go on. --control reads before it closes.
const { check, defect, control, until, must, write, Cluster, THREE_NODES } = require('./lib');
const { javaSubscriber } = require('./lib/clients');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m' }), { a } = cluster;
  for (const text of ['one', 'two']) await must(write(a, 'chat/x/post', { text }));
  await must(cluster.admin('DELETE', 'objects/chat/x')); // the shortest way to a reset
  const java = javaSubscriber(a, 'reload', control ? 'read-first' : 'close-first');
  await until(60, () => java.text.includes('closed'), 'the first subscription to end');
  await must(write(a, 'chat/x/post', { text: 'three' }));
  if (!await until(15, () => java.text.includes('event three'))) defect(`the subscriber never got the next event. It printed: ${java.text.replaceAll('\n', '; ')}`);
  return 'the subscriber reloaded, and got the next event';
});
