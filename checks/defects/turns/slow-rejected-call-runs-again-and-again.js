// Happens: with no fault, a message's turn waits 2 s for an independent call, which notes a failed login and rejects after 3 s. Each retry gets that saved rejection, has the call run again, and times out again. The message never ends, the next one never comes, and failed logins pile up.
// Should: the call runs once, the retry gets its first answer, and the message comes back. (With --control it rejects at once.)
const path = require('path');
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('../lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--warm-up=false'], apps: [await jar(path.join(__dirname, 'types/Door.java'))] });
  const lines = name => must(read(a, `door/${name}/lines`));
  await must(write(a, 'door/warm-visitor/knock', { millis: 0 }));
  await until(30, async () => (await lines('warm-visitor')).length, 'the first round');
  for (const role of ['door', 'account', 'audit']) await must(write(a, `door/x-${role}/note`, { line: 'created' }));

  await must(write(a, 'door/x-visitor/knock', { millis: control ? 0 : +(process.env.MILLIS ?? 3000) }));
  say('sent');
  const back = await until(60, async () => (await lines('x-visitor')).length);
  const audit = (await lines('x-audit')).slice(1);
  say(`the door has: ${await lines('x-door')}`);
  if (audit.length !== 1 || !back) defect(`one call noted ${audit.length} failed logins, and its message ${back ? 'came back' : 'had no outcome after 60 s'}: ${audit.slice(0, 6).join('; ')}`);
  return 'one failed login was noted, and the message came back';
});
