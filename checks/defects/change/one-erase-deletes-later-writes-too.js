// Happens: an object that has a message under way is erased. After the command has printed "Deleted", a client finds the object empty, and creates it afresh. The command then deletes it again, twice in 12 s, and exits with 0 without a word about that.
// Should: a write that is acknowledged after the deletion was reported and seen stays: "A later write creates the name afresh". With --control no message is under way.
const path = require('path');
const { check, defect, control, say, until, Cluster, THREE_NODES, jar, write, must } = require('../lib');
const { command, urlOf } = require('../lib/backups');
const { QUICK } = require('./lib/operate');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { flags: QUICK, heap: '512m', apps: [await jar(path.join(__dirname, 'types/Person.java'))] });
  await must(write(b, 'person/ann/setAddress', { text: 'the old address' }));
  // Their receiver takes 3 s for each.
  for (let i = 0; i < (control ? 0 : 3); i++) await must(write(b, 'person/ann/post', { to: 'clerk', whom: 'bob', next: 'wait' }));
  const erasing = command('erase', 'person/ann', '--url', urlOf(a));
  await until(60, () => erasing.output.includes('Deleted 1 object'), 'the deletion');
  if (await must(write(b, 'person/ann/disclose')) !== '') throw new Error('the object is not empty');
  await must(write(b, 'person/ann/setAddress', { text: 'the new address' }));
  say(`the name is created afresh, and reads ${(await write(b, 'person/ann/disclose')).text}`);
  const status = await erasing.ended, address = await must(write(b, 'person/ann/disclose'));
  if (address !== 'the new address') defect(`erase exited with ${status}, and the later write is gone: the object reads "${address}"`);
  return `erase exited with ${status}, and the later write has stayed`;
});
