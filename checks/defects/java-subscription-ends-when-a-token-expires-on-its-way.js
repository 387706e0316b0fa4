// An edge pauses for 14 s. A Java subscription reconnects with a valid token, which has expired by the time the edge reads it, and ends for good.
// It should ask for another token, as a call does. With --control the tokens last an hour.
const fs = require('fs');
const { check, defect, control, tmp, sleep, until, must, THREE_NODES } = require('./lib');
const { secured, token, call } = require('./lib/secured'), { javaSubscriber } = require('./lib/clients');

check(async () => {
  const { a, b } = await secured(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m' });
  // As if from a cache that replaces a token when it has 5 s left.
  const renew = () => { fs.writeFileSync(`${tmp}/next`, token('ann', 'read:chat/*', control ? 3600 : 6)); fs.renameSync(`${tmp}/next`, `${tmp}/token`); };
  renew();
  setInterval(renew, 200);
  await must(call(b, 'chat/x/post', { text: 'one' }));
  const java = javaSubscriber(a, 'follow', `${tmp}/token`);
  await until(60, () => java.text.includes('event one'), 'the first event');
  a.child.kill('SIGSTOP');
  await sleep(14000);
  a.child.kill('SIGCONT');
  await must(call(b, 'chat/x/post', { text: 'two' }));
  if (!await until(30, () => java.text.includes('event two'))) defect(`the subscriber never got the next event. It printed: ${java.text.replaceAll('\n', '; ')}`);
  return 'the subscription went on with a new token';
});
