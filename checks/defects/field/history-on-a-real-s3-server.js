// Runs the archive, the feed, exports, restores, a backup and an erasure against MinIO. `minio` and `mc` must be on the PATH.
// Should: each gives the written state, and after `erase` has exited with 0 no version of any file has the text.
// BUCKET is plain, versioned, suspended (versions were kept at first), locked (Object Lock) or denied (no right to delete versions).
// In the last two, `erase` must not succeed.
const { execFileSync, spawn } = require('child_process'), fs = require('fs'), { once } = require('events');
const { check, defect, say, tmp, sleep, until, children, THREE_NODES, Cluster, SMALL, jar, write, read, must } = require('./lib');
const { tenure, mustRun, moment, exportOf, Copy, at } = require('../lib/history');
const { searchArchive } = require('../change/lib/archive');

const KIND = process.env.BUCKET ?? 'versioned', URL = 'http://127.0.0.1:19000', PLACE = 's3://history/tenure';
const ENDPOINT = `--s3-endpoint=${URL}`, TEXT = /a private remark/g, SECRET = 'made-up-secret';
const mc = (...args) => execFileSync('mc', ['--config-dir', `${tmp}/mc`, ...args], { maxBuffer: 1 << 28, stdio: 'pipe', env: { ...process.env, MC_HOST_s3: URL.replace('//', `//root:${SECRET}@`) } });
const versions = () => String(mc('ls', '--json', '--versions', '--recursive', 's3/history/tenure')).split('\n').filter(Boolean).map(it => JSON.parse(it)).filter(it => !it.isDeleteMarker);
const expect = (what, found, wanted) => found === wanted || defect(`${what} gives ${found}, and not ${wanted}`);

async function startServer() {
  const env = { ...process.env, MINIO_ROOT_USER: 'root', MINIO_ROOT_PASSWORD: SECRET, MINIO_BROWSER: 'off', MINIO_UPDATE: 'off' };
  const server = spawn('minio', ['server', `${tmp}/minio`, '--address', URL.slice('http://'.length), '--certs-dir', `${tmp}/certs`], { env, stdio: 'ignore' });
  children.push(server);
  await until(60, () => fetch(`${URL}/minio/health/cluster`).then(it => it.ok, () => false), 'the S3 server');
  return server;
}

function makeBucket() {
  mc('mb', ...{ plain: [], locked: ['--with-lock'] }[KIND] ?? ['--with-versioning'], 's3/history');
  if (KIND === 'locked') mc('retention', 'set', '--default', 'compliance', '1d', 's3/history');
  const Action = ['s3:ListBucket', 's3:GetObject', 's3:PutObject', 's3:DeleteObject', ...KIND === 'plain' ? [] : ['s3:ListBucketVersions', 's3:DeleteObjectVersion']];
  const Resource = ['arn:aws:s3:::history', 'arn:aws:s3:::history/*'];
  const denial = KIND === 'denied' ? [{ Effect: 'Deny', Action: ['s3:DeleteObjectVersion'], Resource }] : [];
  fs.writeFileSync(`${tmp}/policy.json`, JSON.stringify({ Version: '2012-10-17', Statement: [{ Effect: 'Allow', Action, Resource }, ...denial] }));
  mc('admin', 'policy', 'create', 's3', 'stores', `${tmp}/policy.json`);
  mc('admin', 'user', 'add', 's3', 'stores', SECRET);
  mc('admin', 'policy', 'attach', 's3', 'stores', '--user', 'stores');
  Object.assign(process.env, { AWS_ACCESS_KEY_ID: 'stores', AWS_SECRET_ACCESS_KEY: SECRET, AWS_REGION: 'us-east-1', AWS_EC2_METADATA_DISABLED: 'true' });
}

/** The first version of a file that has the text. */
function search() {
  const folder = fs.mkdtempSync(`${tmp}/versions-`);
  for (let isWhole = false; !isWhole;) {
    isWhole = true;
    for (const { key, versionId } of versions()) {
      const file = `${folder}/${versionId}-${key.replaceAll('/', '_')}`;
      try {
        if (!fs.existsSync(file)) fs.writeFileSync(file, mc('cat', '--version-id', versionId, `s3/history/tenure/${key}`));
      } catch (error) {
        // A store has replaced the file since the listing.
        if (!/does not exist|not allowed against/.test(error.stderr)) throw error;
        isWhole = false;
      }
    }
  }
  return [...searchArchive(TEXT, folder).values()][0];
}

check(async () => {
  const server = await startServer();
  makeBucket();
  const cluster = await Cluster.start(THREE_NODES, { ...SMALL, flags: [...SMALL.flags, `--archive=${PLACE}`, ENDPOINT], apps: [await jar('Notes.java')] }), { a } = cluster;
  const put = (name, text) => must(write(a, `notes/${name}/put`, { key: 'k', text })), get = name => must(read(a, `notes/${name}/get?key=k`));
  await put('person', 'a private remark');
  await put('other', 'first');
  const first = await moment();
  await sleep(4000);
  if (KIND === 'suspended') mc('version', 'suspend', 's3/history');

  server.kill('SIGKILL');
  await once(server, 'exit');
  await put('other', 'second');
  await put('late', 'while the server was down');
  await sleep(5000);
  await startServer();

  const copy = new Copy(), stuck = await copy.catchUp(a, '', 90);
  expect(`the feed (${stuck?.text})`, copy.get('notes/late', 'notes/k'), 'while the server was down');
  expect('a comparison of the feed and an export', copy.differences(await exportOf(PLACE, ENDPOINT)).join(), '');
  await mustRun('restore', PLACE, ENDPOINT, `--at=${first}`, '--object=notes/other', at(a));
  expect('the restored object', await get('other'), 'first');
  if (!search()) throw new Error('the search does not find the text before the erasure');

  const erased = await tenure('erase', 'notes/person', at(a)), left = search();
  say(`the bucket has ${versions().length} versions`);
  if (erased.status === 0 && left) defect(`erase exited with 0, and the text is in ${left}`);
  if (erased.status !== 0) return ['locked', 'denied'].includes(KIND) ? `erase says: ${erased.output.slice(-700)}` : defect(erased.output);
  await mustRun('restore', PLACE, ENDPOINT, '--verify-only');
  const before = await exportOf(PLACE, ENDPOINT, `--at=${first}`);
  expect('an earlier moment', `${before.get('notes/person', 'notes/k')} ${before.get('notes/other', 'notes/k')}`, 'undefined first');

  await mustRun('backup', 's3://history/backup', ENDPOINT, at(a));
  expect('a second backup into one place', (await tenure('backup', 's3://history/backup', ENDPOINT, at(a))).status, 1);
  expect('the backup', (await exportOf('s3://history/backup', ENDPOINT)).get('notes/other', 'notes/k'), 'first');

  for (const node of cluster.nodes) { await node.kill(); node.wipe(); }
  for (const node of cluster.nodes) node.start({ flags: [...SMALL.flags, `--archive=${PLACE}`, ENDPOINT, '--await-restore'] });
  await until(120, () => fetch(`http://127.0.0.1:${a.http}/readyz`).then(it => it.text()).then(it => /restore/.test(it), () => false), 'the new cluster');
  await mustRun('restore', PLACE, ENDPOINT, '--at=latest', '--replace', at(a));
  await until(60, async () => (await read(a, 'notes/other/get?key=k')).status === 200, 'the restored cluster');
  expect('the restored cluster', `${await get('person')} ${await get('other')} ${await get('late')}`, 'null first while the server was down');
  return `all is right in a ${KIND} bucket`;
});
