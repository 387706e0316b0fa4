// Happens: restore --as copies an object whose FTS5 rewrite is pending (up to an hour after any deletion). The copy gets the due time but not the alarm, and never sets one, so the words of all rows that are ever deleted from it stay.
// Should: deleted words are erased within an hour, and after 5 s in so small a database (docs/sql.md, docs/jurisdictions.md). With --control no rewrite is pending at the moment.
const { check, defect, control, sleep, until, THREE_NODES, Cluster, write, must, jar } = require('../lib');
const { ARCHIVE, FLAGS, mustRun, moment, at } = require('../lib/history');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar(`${__dirname}/types/Notes.java`)], flags: [...FLAGS, `--archive=${ARCHIVE}`], heap: '512m' });
  const stores = () => must(write(a, 'notes/copy/stores', { letters: 'ebrasecret' }));
  for (const [id, text] of ['old', 'kept'].entries()) await must(write(a, 'notes/original/add', { id, text }));
  await must(write(a, 'notes/original/remove', { id: 0 }));
  if (control) await sleep(12000);
  const past = await moment();
  await sleep(5000);
  await mustRun('restore', ARCHIVE, `--at=${past}`, '--object=notes/original', '--as=notes/copy', at(a));
  await must(write(a, 'notes/copy/add', { id: 7, text: 'zebrasecret' }));
  if (!await stores()) throw new Error('the word does not show in the index');
  await must(write(a, 'notes/copy/remove', { id: 7 }));
  if (!await until(60, async () => !await stores())) defect('a row was added to the copy and deleted, and a minute later the index still has its word');
  return 'the word was erased';
});
