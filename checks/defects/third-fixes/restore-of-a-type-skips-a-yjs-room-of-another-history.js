// Happens: a cluster is restored to an earlier moment, and a Yjs room is edited again. restore --type to a moment of the former cluster then skips the room if it has had as many edits in both, although its text differs, and exits with 0.
// Should: --type sets back "every object of the type whose state has changed" (docs/history.md). With --control the room gets one edit more in the new cluster.
const { check, defect, control, say, sleep, until, together, THREE_NODES, Cluster, request } = require('../lib');
const { ARCHIVE, FLAGS, mustRun, moment, at } = require('../lib/history');
const { npm, editor } = require('../lib/yjs');

async function append(node, ...texts) {
  const author = await editor(node, 'plan'), reader = await editor(node, 'plan');
  for (const text of texts) {
    author.text.insert(author.text.length, text);
    await until(30, () => String(reader.text).endsWith(text), 'the edit');
  }
  for (const it of [author, reader]) it.provider.destroy();
  return String(reader.text);
}

check(async () => {
  npm('yjs');
  const cluster = await Cluster.start(THREE_NODES, { flags: [...FLAGS, `--archive=${ARCHIVE}`], heap: '512m' }), { a, nodes } = cluster, former = cluster.id;
  await append(a, 'first');
  const early = await moment(), wanted = await append(a, ', wanted'), late = await moment();
  await sleep(8000); // for the archive
  await together(3, async i => { await nodes[i].kill(); nodes[i].wipe(); });
  for (const node of nodes) node.start({ flags: [...cluster.flags, '--await-restore'] });
  await until(90, async () => /restore/.test((await request(a, 'GET', '/readyz', { timeout: 2000 })).text), 'the new cluster');
  await mustRun('restore', ARCHIVE, `--at=${early}`, '--replace', at(a));
  say(`the new cluster's room has '${await append(a, ', unwanted', ...control ? ['!'] : [])}'`);
  await sleep(8000);
  const { output } = await mustRun('restore', ARCHIVE, `--at=${late}`, `--of-cluster=${former}`, '--type=yjs', '--forget-keys', at(a));
  const text = await append(a);
  if (text !== wanted) defect(`the restore exited with 0 and said '${output.split('\n')[0]}', but the room has '${text}', and not '${wanted}'`);
  return `the room has '${text}' again`;
}, 400);
