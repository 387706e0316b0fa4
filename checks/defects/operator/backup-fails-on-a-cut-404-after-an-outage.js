// Happens: at a backup's end, the store answers the read of MANIFEST with 503 for 16 s, and its first 404 then breaks off. The command exits with 1.
// The 15 s for a refusal without a code count from the request's first attempt.
// Should: a request is repeated for up to five minutes if the store is down or a download breaks off (docs/backup.md). (Control: the 404 is whole.)
const http = require('http'), { once } = require('events');
const { check, defect, control, write, must, Cluster, THREE_NODES, QUICK, command, urlOf } = require('./lib');
const { reply, failure } = require('./lib/s3');

const files = new Map();
let downUntil, hasCut = control;

async function store(request, response) {
  const body = Buffer.concat(await request.toArray());
  if (request.method === 'PUT') { files.set(request.url, body); response.end(); }
  else if (request.method === 'DELETE') response.writeHead(204).end();
  else if (request.url.includes('list-type')) response.end('<ListBucketResult></ListBucketResult>');
  else if (files.has(request.url)) response.end(files.get(request.url));
  else if (!files.size) reply(response, failure(404, 'NoSuchKey'));
  else if (Date.now() < (downUntil ??= Date.now() + 16000)) reply(response, failure(503, 'ServiceUnavailable'));
  else { reply(response, failure(404, 'NoSuchKey'), hasCut ? undefined : 48); hasCut = true; }
}

check(async () => {
  Object.assign(process.env, { AWS_ACCESS_KEY_ID: 'tenure', AWS_SECRET_ACCESS_KEY: 'a-secret-for-tests', AWS_EC2_METADATA_DISABLED: 'true' });
  const server = http.createServer(store);
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const { a } = await Cluster.start(THREE_NODES, { heap: '384m', flags: QUICK });
  await must(write(a, 'counter/c/add', { by: 1 }));
  const backup = command('backup', 's3://backups/monday', '--s3-endpoint', `http://127.0.0.1:${server.address().port}`, '--url', urlOf(a));
  if (await backup.ended) defect(`the backup has failed: ${backup.lastLine}`);
  return 'the backup is complete';
});
