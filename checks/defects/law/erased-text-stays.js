// Happens: objects with marked text in every kind of state are erased, after a move and a store's drain. The reasons for a closed socket and for a refused message stay in the stores.
// Should: the command exits with 0, the text is then in no node's files, and no listing or count has the objects.
const { check, defect, say, sleep, Cluster, THREE_NODES, jar, request, must } = require('../lib');
const { command, urlOf } = require('../lib/backups');
const { fillDossiers, marksOf } = require('../lib/dossiers');
const { search, listed } = require('../lib/search');

check(async () => {
  const cluster = await Cluster.start({ ...THREE_NODES, c1: 'store' }, { flags: ['--partitions=1', '--warm-up=false'], apps: [await jar('Dossier.java')], heap: '512m' }), { a } = cluster;
  const { objects, repeat, yjs } = await fillDossiers(a, '', 'SECRET');
  await must(request(a, 'POST', '/v1/admin/objects/dossier/ann/move', { body: '{"home":"b"}', timeout: 70000 }));
  say(`before: ${[...search(marksOf('SECRET'), cluster.nodes).keys()]}`);
  await cluster.drain(cluster.c1, 90);

  const erasing = command('erase', ...objects, 'dossier/never-used', '--url', urlOf(a)), status = await erasing.ended;
  say(erasing.output);
  const left = search(marksOf('SECRET'), cluster.nodes), wrong = [];
  if (status !== 0) wrong.push(`erase exits with ${status}`);
  if (left.size) wrong.push(`text is left: ${listed(left)}`);
  for (const what of ['objects/dossier', 'objects/yjs', 'dead-letters']) {
    const { text } = await cluster.admin('GET', what);
    if (/ann|bob|doc|never-used/.test(text)) wrong.push(`${what} lists ${text}`);
  }
  wrong.push(...(await repeat(a)).filter(it => !it.endsWith('key_expired')));
  await sleep(3000);
  for (const name of ['ann', 'bob']) {
    const { text } = await request(a, 'GET', `/v1/objects/dossier/${name}/describe`);
    if (text !== '" 0 0"') wrong.push(`after the retries, ${name} is ${text}`);
  }
  yjs.provider.destroy();
  if (wrong.length) defect(wrong.join('; '));
  return 'nothing was left';
});
