// Happens: an S3 store takes 2.5 s for a file of 4 MiB, however many come at once, as a distant one does. The room for uploads grows only with
// those that take under 2 s, so it stays at 1 MiB, and the whole backup goes one file at a time.
// Should: "A backup begins with one upload at a time, and doubles that in each round" (journal). (Control: a file takes 0.7 s.)
const http = require('http'), { once } = require('events'), { createHash } = require('crypto');
const { check, defect, control, sleep, write, must, Cluster, THREE_NODES, QUICK, command, succeed, jarOf, urlOf } = require('./lib');

const OBJECTS = 120, MS_PER_BYTE = (control ? 700 : 2500) / (4 << 20), files = new Map();
let open = 0, most = 0;

async function store(request, response) {
  const body = Buffer.concat(await request.toArray()), isLarge = body.length > 2e6;
  if (request.method === 'PUT') {
    most = Math.max(most, open += isLarge);
    await sleep(body.length * MS_PER_BYTE);
    open -= isLarge;
    files.set(request.url, body);
    response.writeHead(200, { etag: `"${createHash('md5').update(body).digest('hex')}"` }).end();
  } else if (request.method === 'DELETE') response.writeHead(204).end();
  else if (request.url.includes('list-type')) response.end('<ListBucketResult></ListBucketResult>');
  else if (files.has(request.url)) response.end(files.get(request.url));
  else response.writeHead(404).end('<Error><Code>NoSuchKey</Code></Error>');
}

check(async () => {
  Object.assign(process.env, { AWS_ACCESS_KEY_ID: 'tenure', AWS_SECRET_ACCESS_KEY: 'a-secret-for-tests', AWS_EC2_METADATA_DISABLED: 'true' });
  const server = http.createServer(store);
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const { a } = await Cluster.start(THREE_NODES, { flags: QUICK, apps: [await jarOf('Noise.java')] });
  for (let seed = 0; seed < OBJECTS; seed++) await must(write(a, `noise/n${seed}/fill`, { seed, size: 1e6 }));
  const began = Date.now();
  await succeed(command('backup', 's3://backups/monday', '--s3-endpoint', `http://127.0.0.1:${server.address().port}`, '--url', urlOf(a)));
  const seconds = (Date.now() - began) / 1000, oneByOne = [...files.values()].reduce((sum, it) => sum + it.length, 0) * MS_PER_BYTE / 1000;
  const summary = `${OBJECTS} MB took ${Math.round(seconds)} s, with at most ${most} large files at once; one by one they take ${Math.round(oneByOne)} s`;
  if (most < 2) defect(summary);
  return summary;
});
