// Happens: objects with marked text in every kind of state delete it, or are deleted, and then nobody calls. A scrub meets a family of keys' results that it cannot merge, and never ends.
// Should: once the keys have expired and --erase-within has passed, the text is in no node's files, apart from what docs/jurisdictions.md gives no deadline.
const path = require('path');
const { check, defect, say, sleep, tmp, Cluster, THREE_NODES, jar, write, must } = require('../lib');
const { command, urlOf } = require('../lib/backups');
const { fillDossiers, marksOf } = require('../lib/dossiers');
const { search, listed } = require('../lib/search');

const WINDOW_S = 10, DEADLINE_S = 30, MARKS = marksOf('(FORGOTTEN|DELETED)(?!-closereason|-deadletter)');

check(async () => {
  const flags = ['--partitions=1', '--warm-up=false', `--key-window=${WINDOW_S}s`, `--erase-within=${DEADLINE_S}s`];
  const cluster = await Cluster.start(THREE_NODES, { flags, apps: [await jar('Dossier.java')], heap: '512m' }), { a } = cluster;
  const living = await fillDossiers(a, 'living-', 'FORGOTTEN'), deleted = await fillDossiers(a, 'deleted-', 'DELETED');
  say(`before: ${[...search(MARKS, cluster.nodes).keys()]}`);
  living.raw.ws.close();
  living.yjs.text.delete(0, living.yjs.text.length);
  await must(write(a, 'dossier/living-ann/forget', { mark: 'FORGOTTEN' }));
  for (const object of deleted.objects) await must(cluster.admin('DELETE', `objects/${object}`));
  for (const { ann } of [living, deleted]) await must(cluster.admin('DELETE', `objects/dossier/${ann}/dead-letters/1-2`));
  await sleep(2000);
  for (const { yjs } of [living, deleted]) yjs.provider.destroy();

  await sleep((WINDOW_S + 5 + DEADLINE_S) * 1000);
  const late = search(MARKS, cluster.nodes);
  say(`at the deadline: ${listed(late)}`);
  if (!late.size) return 'nothing was left';
  await sleep(2 * DEADLINE_S * 1000);
  const place = path.join(tmp, 'backup');
  await command('backup', place, '--url', urlOf(a)).ended;
  defect(`${late.size} marks outlast the deadline. A minute later: ${listed(search(MARKS, cluster.nodes))}. A backup has: ${[...search(MARKS, [place]).keys()]}`);
});
