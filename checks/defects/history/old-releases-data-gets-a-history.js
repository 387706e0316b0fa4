// Happens: nothing known. 02eea3b8 (OLD_TREE) stores objects, takes a backup and crashes. The upgraded cluster gets an archive, is set back, and is replaced by one with the same place.
// Should: the old backup and the archive export the same state, the old objects can be set back, and no restore lets a key apply twice.
const { execFileSync } = require('child_process'), fs = require('fs'), path = require('path');
const { check, defect, tmp, until, Cluster, THREE_NODES, jar, write, read, must, newKey, show } = require('../lib');
const { ARCHIVE, FLAGS, tenure, mustRun, moment, Copy, exportOf, filesIn, at } = require('../lib/history');
const { editor } = require('../lib/yjs');

const OLD = path.resolve(process.env.OLD_TREE ?? '../old');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { tree: OLD, flags: FLAGS, apps: [await jar('Till.java', OLD)], heap: '512m' }), { a, b, nodes } = cluster, wrong = [];
  const note = (name, key) => write(a, `till/${name}/note`, {}, { key }), oldKey = newKey();
  const stateOf = async name => JSON.stringify([await must(read(a, `till/${name}/state`)), (await read(a, `till/${name}/notes`)).body]);
  const expect = async (what, name, state) => { if (await stateOf(name) !== state) wrong.push(`${what}, ${name} is ${await stateOf(name)}, and not ${state}`); };
  await must(note('x', oldKey));
  for (let i = 0; i < 40; i++) await must(note('x'));
  await must(write(a, 'till/x/ringIn', { seconds: 86400 }));
  await must(write(b, 'till/y/pay', { to: 'x', amount: 5 }));
  for (let i = 0; i < 5; i++) await must(write(b, 'chat/c/post', { text: `é${i}` }));
  await must(write(b, 'board/b/put', { id: '😀', shape: { n: 1.5 } }));
  const author = await editor(a, 'room'), watcher = await editor(b, 'room');
  author.text.insert(0, 'old text');
  await until(20, () => String(watcher.text) === 'old text', 'the edit');
  for (const it of [author, watcher]) it.provider.destroy();
  const old = await stateOf('x');
  execFileSync(`${OLD}/tenure`, ['backup', `${tmp}/backup`, at(a)]);
  for (const node of nodes) await node.kill();
  Object.assign(cluster, { tree: '.', flags: [...FLAGS, `--archive=${ARCHIVE}`] });
  await Promise.all(nodes.map(node => node.start().ready()));
  await until(60, () => fs.existsSync(ARCHIVE) && filesIn(ARCHIVE).filter(it => /bases\/.*\d$/.test(it)).length >= 3, 'the bases');

  const upgraded = await moment(), ofBackup = await exportOf(`${tmp}/backup`), follower = await exportOf(ARCHIVE, `--at=${upgraded}`), firstId = cluster.id;
  wrong.push(...follower.differences(ofBackup));
  for (let i = 0; i < 5; i++) await must(note('x'));
  const middle = await moment(), inMiddle = await stateOf('x'), lostKey = newKey();
  await must(note('x', lostKey));
  const lost = await moment();
  await mustRun('restore', ARCHIVE, `--at=${upgraded}`, '--type=till', at(a));
  await expect('set back to the upgrade', 'x', old);
  if (show(await note('x', oldKey)) !== '1') wrong.push('the old key is forgotten');
  await mustRun('restore', `${tmp}/backup`, '--object=till/x', '--as=till/copy', at(a));
  await expect('copied from the old backup', 'copy', old);
  fs.writeFileSync(`${ofBackup.folder}/renamed`, fs.readFileSync(`${ofBackup.folder}/objects.jsonl`, 'utf8').replace(/"object":"([^"]+)"/g, '"object":"$1-again"'));
  await mustRun('import', `${ofBackup.folder}/renamed`, at(a));
  await expect('imported from the old backup', 'x-again', old);
  if (show(await note('x-again')) !== '42') wrong.push('an imported object cannot be written');
  if (String((await editor(a, 'room-again')).text) !== 'old text') wrong.push('the imported room has another text');
  const history = async name => (await read(a, `chat/${name}/history?limit=9`)).text;
  if (await history('c') !== await history('c-again')) wrong.push(`the imported chat is ${await history('c-again')}`);
  wrong.push(...[(await follower.catchUp(a))?.text ?? []].flat(), ...follower.differences(await exportOf(ARCHIVE)));

  for (const node of nodes) { await node.kill(); node.wipe(); }
  for (const node of nodes) node.start({ flags: [...cluster.flags, '--await-restore'] });
  await mustRun('restore', ARCHIVE, `--at=${middle}`, '--replace', '--patience=90s', at(a));
  await Promise.all(nodes.map(node => node.ready()));
  await expect('in the replacement', 'x', inMiddle);
  const reopened = await moment(), restore = (time, ...flags) => tenure('restore', ARCHIVE, `--at=${time}`, ...flags, at(a));
  if ((await follower.readPage(a)).status !== 409) wrong.push("the replacement takes the lost cluster's cursor");
  await restore(lost, '--object=till/x', `--of-cluster=${firstId}`);
  await restore(upgraded, '--object=till/x');
  await expect('after restores that must be refused', 'x', inMiddle);
  if (show(await note('x', lostKey)) !== '47') wrong.push('a lost write does not apply again');
  const later = await moment(), afterRepeat = await stateOf('x');
  await restore(upgraded, '--type=till', `--of-cluster=${firstId}`);
  await expect("set back to the lost cluster's past", 'x', old);
  await restore(later, '--type=till');
  await expect("set back to the replacement's past", 'x', afterRepeat);
  await restore(reopened, '--object=till/x');
  const fromStart = await new Copy().catchUp(a);
  if (fromStart) wrong.push(`the replacement's feed gets ${fromStart.text}`);
  if (wrong.length) defect(wrong.join('; '));
  return "the earlier release's objects were exported, imported and set back in two clusters";
}, 330);
