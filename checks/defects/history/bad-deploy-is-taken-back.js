// Happens: a TypeScript Yjs room that was set back and edited takes no more edits once it is set back again, copied or imported. Other objects and the whole cluster go back across a deploy too.
// Should: old state is migrated again, the room takes edits and no earlier copy, and the restored cluster runs the code of its moment.
const fs = require('fs'), path = require('path');
const { check, defect, until, sleep, THREE_NODES, Cluster, write, read, must, project, tryBuild } = require('../typescript/lib');
const { ARCHIVE, FLAGS, mustRun, moment, Copy, exportOf, exportAtRest, at } = require('../lib/history');
const { npm } = require('../lib/yjs');

async function build(migration) {
  const folder = project('journal.ts'), source = `${folder}/src/index.ts`;
  const packages = path.dirname(path.dirname(Object.keys(require.cache).find(it => /node_modules\/yjs\/dist/.test(it)))) + '/..';
  for (const name of ['yjs', 'lib0', 'isomorphic.js']) fs.cpSync(`${packages}/${name}`, `${folder}/node_modules/${name}`, { recursive: true });
  fs.writeFileSync(source, fs.readFileSync(source, 'utf8').replace('// NEXT MIGRATION', migration));
  const { zip, refusal } = await tryBuild(folder);
  if (!zip) throw new Error(refusal);
  return zip;
}

check(async () => {
  const Y = npm('yjs'), first = await build(''), second = await build('this.sql.migrate(2, "ALTER TABLE lines ADD COLUMN stars INTEGER DEFAULT 3");');
  const cluster = await Cluster.start(THREE_NODES, { flags: [...FLAGS, `--archive=${ARCHIVE}`, '--accept-unsigned-deploys'], heap: '512m' }), { a, b, nodes } = cluster, wrong = [];
  const expect = async (what, call, end) => { const answer = await read(a, call); if (!String(answer.body).endsWith(end)) wrong.push(`${what}, ${call} gets ${answer.text}`); };
  const restore = (time, ...flags) => mustRun('restore', ARCHIVE, `--at=${time}`, ...flags, at(a));
  async function edit(room, text) {
    const doc = new Y.Doc(), provider = new (npm('y-websocket').WebsocketProvider)(`ws://127.0.0.1:${b.http}/v1/yjs/note`, room, doc, { WebSocketPolyfill: npm('ws'), disableBc: true });
    await until(30, () => provider.synced, 'an editor');
    provider.disconnect();
    doc.getText('text').insert(doc.getText('text').length, text);
    await sleep(300);
    provider.connect();
    if (!await until(15, async () => (await read(a, `note/${room}/text`)).body?.endsWith?.(text))) wrong.push(`the edit '${text}' of ${room} is not saved`);
  }
  const append = async (room, text) => { const answer = await write(a, `note/${room}/append`, { text }); if (answer.status !== 200) wrong.push(`${room} cannot append '${text}': ${answer.text}`); };

  await mustRun('deploy', first, '--without=counter', at(a));
  await must(write(a, 'journal/j/add', { text: 'good' }));
  await append('n', 'A');
  await edit('n', 'B');
  const good = await moment(), ODD = '5 1180591620717411303424 good 255';
  await mustRun('deploy', second, at(a));
  await must(write(a, 'journal/j/add', { text: 'bad' }));
  await append('n', 'bad');
  await edit('n', 'worse');

  await restore(good, '--object=journal/j', '--object=note/n');
  await expect('set back', 'journal/j/show', `${ODD} [{"text":"good","stars":3}]`);
  await sleep(4000);
  await append('n', 'C');
  await edit('n', 'D');
  await expect('set back', 'note/n/text', 'ABCD');
  const mended = await moment();
  await restore(mended, '--object=note/n', '--as=note/copy');
  await append('copy', 'E');
  await restore(mended, '--object=note/n');
  await append('n', 'E');
  await edit('n', 'F');
  await expect('set back twice', 'note/n/text', 'ABCDEF');

  for (const [time, suffix, text] of [[good, 'good', 'AB'], [mended, 'mended', 'ABCD']]) {
    const { folder } = await exportOf(ARCHIVE, `--at=${time}`);
    fs.writeFileSync(`${folder}/objects.jsonl`, fs.readFileSync(`${folder}/objects.jsonl`, 'utf8').replace(/"object":"([^"]+)"/g, `"object":"$1-${suffix}"`));
    await mustRun('import', folder, at(a));
    await expect('imported', `journal/j-${suffix}/show`, `${ODD} [{"text":"good","stars":3}]`);
    await append(`n-${suffix}`, 'G');
    await edit(`n-${suffix}`, 'H');
    await expect('imported', `note/n-${suffix}/text`, `${text}GH`);
  }
  const fromStart = new Copy();
  wrong.push(...fromStart.differences(await exportAtRest(fromStart, a)));
  for (const [room, text] of Object.entries({ n: 'ABCDEF', copy: 'ABCDE', 'n-good': 'ABGH', 'n-mended': 'ABCDGH' })) {
    const found = await must(read(a, `note/${room}/text`));
    if (found !== text) wrong.push(`at rest, ${room} has '${found}', and not '${text}'`);
  }

  for (const node of nodes) { await node.kill(); node.wipe(); }
  for (const node of nodes) node.start({ flags: [...cluster.flags, '--await-restore'] });
  await restore(good, '--replace', '--patience=90s');
  await Promise.all(nodes.map(node => node.ready()));
  await expect('in the restored cluster', 'journal/j/show', `${ODD} [{"text":"good"}]`);
  if (wrong.length) defect(wrong.join('; '));
  return 'objects, a room and the cluster went back across a deploy';
}, 330);
