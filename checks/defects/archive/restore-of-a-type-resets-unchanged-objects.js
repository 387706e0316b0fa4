// Happens: restore --type also takes objects whose state has not changed, if they have had a keyed call that wrote nothing. A Yjs room that was only opened then throws its editors out for good.
// Should: an object that has not changed since the moment is left alone. With --control the room is not opened again, and the register gets no call.
const { check, defect, control, say, sleep, until, THREE_NODES, Cluster, write, must, show } = require('../lib');
const { ARCHIVE, FLAGS, tenure, moment, Copy, at } = require('../lib/history');
const { npm, editor } = require('../lib/yjs');

check(async () => {
  npm('yjs');
  const { a, b } = await Cluster.start(THREE_NODES, { flags: [...FLAGS, `--archive=${ARCHIVE}`], heap: '512m' }), wrong = [], codes = [];
  const author = await editor(a, 'quiet'), other = await editor(b, 'quiet');
  author.text.insert(0, 'hello you');
  author.text.delete(5, 4);
  await until(20, () => String(other.text) === 'hello', 'the edit');
  for (const it of [author, other]) it.provider.disconnect();
  await must(write(a, 'register/quiet/set', { value: 1 }));
  await sleep(3000);
  const past = await moment();
  await sleep(20000); // The room erases the deleted text once it is quiet, which the feed shows.
  const feed = Object.assign(new Copy(), { cursor: past });
  await feed.catchUp(a);
  const stray = feed.lines.find(line => line.object !== 'yjs/quiet');
  if (stray) throw new Error(`something has changed: ${JSON.stringify(stray)}`);
  if (!feed.lines.length) throw new Error('no sweep since the moment');
  feed.lines.length = 0;
  if (!control) {
    author.provider.connect();
    await until(20, () => author.provider.synced, 'the editor');
    await sleep(2000);
    author.provider.disconnect();
    say(`a call that changes nothing gets ${show(await write(a, 'register/quiet/cas', { expect: 5, value: 6 }))}`);
  }
  author.text.insert(5, ', written offline');
  await feed.catchUp(a);
  if (feed.lines.length) throw new Error(`something has changed: ${JSON.stringify(feed.lines[0])}`);

  for (const type of ['yjs', 'register']) say((await tenure('restore', ARCHIVE, `--at=${past}`, `--type=${type}`, at(a))).output.split('\n')[0]);
  await feed.catchUp(a);
  if (feed.lines.length) wrong.push(`the feed had no change since the moment, yet ${[...new Set(feed.lines.map(it => it.object))].join(' and ')} were set back`);
  author.provider.on('connection-close', event => codes.push(event?.code));
  for (const it of [author, other]) it.provider.connect();
  if (!await until(15, () => String(other.text).endsWith('offline'))) wrong.push(`the room's editor is closed with ${codes[0]}, and its offline edit is never saved`);
  if (wrong.length) defect(wrong.join('; '));
  return 'both objects were left alone';
});
