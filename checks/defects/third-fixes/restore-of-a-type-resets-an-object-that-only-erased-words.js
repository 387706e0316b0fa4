// Happens: restore --type sets back an object whose only change since the moment is Tenure's own rewriting of its FTS5 index, so its sockets get a reset and its kept events are dropped.
// Should: an object that nobody has changed is left alone, as a swept Yjs room now is. With --control no row is deleted before the moment.
const { check, defect, control, say, sleep, until, THREE_NODES, Cluster, write, must, connect, jar } = require('../lib');
const { ARCHIVE, FLAGS, mustRun, moment, at } = require('../lib/history');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar(`${__dirname}/types/Notes.java`)], flags: [...FLAGS, `--archive=${ARCHIVE}`], heap: '512m' });
  for (const id of [1, 2]) await must(write(a, 'notes/quiet/add', { id, text: `note${id}` }));
  const socket = await connect(a, 'notes/quiet');
  if (!control) await must(write(a, 'notes/quiet/remove', { id: 1 }));
  const past = await moment();
  await sleep(12000); // no call reaches the object
  const { output } = await mustRun('restore', ARCHIVE, `--at=${past}`, '--type=notes', at(a));
  const wasReset = await until(3, () => socket.text.includes('reset'));
  if (output.includes('Restored notes/quiet')) defect(`an object without a call since the moment was set back${wasReset ? ', and its socket got a reset' : ''}`);
  return 'the object was left alone';
});
