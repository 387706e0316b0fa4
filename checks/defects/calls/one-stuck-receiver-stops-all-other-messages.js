// Happens: 20 objects have 9,000 messages each waiting for one quarantined receiver. A sender with 100 for it then delivers nothing to a sound receiver, and starts no effect, for as long as that lasts.
// Should: one receiver that cannot run holds up no other, and no effect. (With --control the 20 objects have 100 waiting each.)
const path = require('path');
const { check, defect, control, sleep, together, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('../lib');

const SENDERS = 20, BACKLOG = control ? 100 : 9000, SHOPS = 4, PATIENCE_S = 30;

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar(path.join(__dirname, 'types/Post.java'))] });
  const isQuarantined = async () => (await write(a, 'post/stuck/hang')).text.includes('quarantined');
  await until(60, isQuarantined, 'the quarantine');
  (async () => { for (let n = 0; n < 2000; n++) if (await isQuarantined()) await sleep(50); })(); // a further strike as the term ends
  for (let i = 0; i < SENDERS; i++) await must(write(a, `post/sender${i}/send`, { to: 'stuck', count: BACKLOG }));
  await sleep(5000);

  await together(SHOPS, async i => {
    await must(write(a, `post/shop${i}/send`, { to: 'stuck', count: 100 }));
    await must(write(a, `post/shop${i}/send`, { to: 'sound', count: 1 }));
    await must(write(a, `post/shop${i}/mail`));
  });
  const began = Date.now();
  let messages, effects;
  const isDone = await until(PATIENCE_S, async () => {
    messages = await must(read(a, 'post/sound/received'));
    effects = (await together(SHOPS, i => must(read(a, `post/shop${i}/finished`)))).reduce((x, y) => x + y);
    return messages === SHOPS && effects === SHOPS;
  });
  const summary = `after ${Date.now() - began} ms, ${messages} of ${SHOPS} messages had reached the sound receiver, and ${effects} of ${SHOPS} effects had run`;
  if (isDone) return summary;

  const asked = Date.now();
  await must(write(a, 'post/bystander/send', { to: 'sound', count: 1 }));
  await until(10, async () => await must(read(a, 'post/sound/received')) > messages, "a bystander's message: the cluster is merely slow");
  say(`a sender with nothing for the quarantined object got through in ${Date.now() - asked} ms`);
  defect(summary);
});
