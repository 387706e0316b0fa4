// Happens: all files are uploaded, and `backup` asks S3 once more whether MANIFEST exists. The connection closes in the body of the 404. The command exits with 1 at once, and all its work is lost.
// Should: a request whose download breaks off is repeated for up to five minutes (docs/backup.md). (Control: the listing just before it is cut instead.)
const { check, defect, control, say, write, must, Cluster, THREE_NODES, QUICK, command, urlOf } = require('./lib');
const { startStore, startProxy, reply } = require('./lib/s3');

check(async () => {
  let hasUploaded = false, hasCut = false;
  const endpoint = await startProxy(await startStore(), async ({ method }, response, ask) => {
    const answer = await ask(), cuts = hasUploaded && !hasCut && method === 'GET' && answer.status === (control ? 200 : 404);
    hasUploaded ||= method === 'PUT';
    hasCut ||= cuts;
    reply(response, answer, cuts ? answer.body.length >> 1 : undefined);
  });
  const { a } = await Cluster.start(THREE_NODES, { heap: '384m', flags: QUICK });
  await must(write(a, 'counter/c/add', { by: 1 }));

  const backup = command('backup', 's3://backups/monday', '--s3-endpoint', endpoint, '--url', urlOf(a)), status = await backup.ended;
  say(backup.output.trim());
  if (!hasCut) throw new Error('no answer was cut');
  if (status) defect(`one closed connection has failed the backup: ${backup.lastLine}`);
  return 'the request was repeated, and the backup is complete';
});
