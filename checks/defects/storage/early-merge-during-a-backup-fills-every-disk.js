// Happens: values leave half of each disk free. While a backup runs, two thirds are cleared and the others overwritten once. Each store starts an early merge that cannot drop the backup's versions, and runs out of space. The replicas fail and the backup starts again; a replica whose merge just fits can stay down for good.
// Should: a merge starts only if there is room for what it must keep, so the writes and the backup go on, as on 0.4.0. With --control there is no backup.
// It mounts three tmpfs of 700 MB in a mount namespace of its own.
const fs = require('fs'), { execFileSync, spawnSync, spawn } = require('child_process'), { randomBytes } = require('crypto');
if (!process.env.HAS_OWN_MOUNTS) process.exit(spawnSync('unshare', ['-m', ...process.argv], { stdio: 'inherit', env: { ...process.env, HAS_OWN_MOUNTS: '1' } }).status ?? 2);
const { check, defect, control, tmp, children, say, sleep, until, together, Cluster, THREE_NODES, write, read, must, show } = require('../lib');
const { TREE = '.', DISK_MB = 700, VALUES = 1200, CLEARED = 800, OVERWRITES = 400, RATE = 10, LOGS } = process.env, PER_SECOND = 32;

check(async () => {
  const disks = [...'abc'].map(id => `${tmp}/${id}`);
  for (const disk of disks) { fs.mkdirSync(disk); execFileSync('mount', ['-t', 'tmpfs', '-o', `size=${DISK_MB}m`, 'tmpfs', disk]); }
  process.on('exit', () => { spawnSync('umount', ['-l', ...disks]); fs.rmSync(tmp, { recursive: true, force: true }); });
  const freeNow = () => disks.map(disk => fs.statfsSync(disk)).map(it => Math.floor(it.bavail * it.bsize / 2 ** 20));
  let least = disks.map(() => Infinity);
  setInterval(() => least = freeNow().map((it, i) => Math.min(it, least[i])), 10);
  const free = () => `${freeNow().join(', ')} MiB are free (least ${least.join(', ')})`;
  const cluster = await Cluster.start(THREE_NODES, { tree: TREE, heap: '512m', flags: ['--warm-up=false', '--checkpoint-bytes', `${16 << 20}`, '--partitions', '1'] }), { a } = cluster;
  const heads = [];
  async function set(i, bytes = 187500) {
    const value = randomBytes(bytes).toString('base64'), answer = await write(a, `register/r${i}/set`, { value }, { seconds: 60 });
    heads[i] = answer.status === 200 ? value.slice(0, 16) : undefined;
    return answer;
  }
  let next = 0, failure, longest = 0, output = '', backup;
  await together(8, async () => { while (next < VALUES) await must(set(next++)); });
  say(`all values are stored, and ${free()}`);
  if (!control) {
    children.push(backup = spawn(`${TREE}/tenure`, ['backup', `${tmp}/backup`, '--rate', `${RATE}`, '--url', `http://127.0.0.1:${a.http}`], { env: { ...process.env, JDK_JAVA_OPTIONS: '-Xmx256m' } }));
    for (const stream of [backup.stdout, backup.stderr]) stream.on('data', data => output += data);
    await until(60, () => fs.existsSync(`${tmp}/backup`) && fs.readdirSync(`${tmp}/backup`).length, 'the backup to begin');
  }
  next = 0;
  await together(8, async () => { while (next < CLEARED) await must(set(VALUES - ++next, 12)); });
  next = 0;
  await together(4, async () => {
    while (next < OVERWRITES && !failure) {
      if (next % 100 === 0) say(`after ${next} overwrites, ${free()}, longest wait ${longest} ms`);
      const began = Date.now(), [answer] = await Promise.all([set(next++ % VALUES), sleep(4000 / PER_SECOND)]);
      longest = Math.max(longest, Date.now() - began);
      if (answer.status !== 200) failure = answer;
    }
  });
  say(`the load ends; ${failure ? show(failure) : 'no write has failed'}; ${free()}`);
  if (backup) { await until(90, () => backup.exitCode !== null); say(`the backup's status is ${backup.exitCode}: ${output.trim().slice(-600)}`); }
  const failuresOf = id => fs.readFileSync(`${tmp}/${id}.log`, 'utf8').split('No space left').length - 1, before = [...'abc'].map(failuresOf);
  if (before.some(Boolean)) await sleep(20000);
  const failed = [...'abc'].filter(failuresOf), stuck = [...'abc'].filter((id, i) => failuresOf(id) > before[i]);
  const last = await write(a, 'register/r0/cas', { expect: 1, value: 2 }, { seconds: 10 });
  if (LOGS) for (const id of 'abc') fs.copyFileSync(`${tmp}/${id}.log`, `${LOGS}-${id}.log`);
  let wrong = 0, unread = 0;
  next = 0;
  await together(8, async () => { for (let i; (i = next++) < VALUES && unread < 8;) { const got = await read(a, `register/r${i}/get`, { seconds: 10 }); if (got.status !== 200) unread++; else if (heads[i] && !got.text.includes(heads[i])) wrong++; } });
  const figures = `${failed.length} stores ran out of space, ${stuck.length} still fail after the backup, a last write gets ${last.status}, a write waited ${Math.round(longest / 1000)} s, ${wrong} values are wrong and ${unread} unreadable, ${cluster.nodes.filter(it => it.alive).length} nodes run, the backup's status is ${backup?.exitCode}, and ${free()}`;
  return wrong || unread || failure || backup?.exitCode || failed.length ? defect(figures) : figures;
}, 400);
