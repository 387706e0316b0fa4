// Happens: the same 800 values are overwritten again and again, without any fault. They take under a quarter of each disk, but replaced rows fill all three disks. The shard then takes no write, also long after the load has ended, since a merge needs free space.
// Should: a store whose data leaves over half of its disk free, as docs/sizing.md asks, merges in time or slows its writers. With --control, only eight of the values are overwritten.
// It mounts three tmpfs of 800 MB in a mount namespace of its own.
const fs = require('fs'), { execFileSync, spawnSync } = require('child_process'), { randomBytes } = require('crypto');
if (!process.env.HAS_OWN_MOUNTS) process.exit(spawnSync('unshare', ['-m', ...process.argv], { stdio: 'inherit', env: { ...process.env, HAS_OWN_MOUNTS: '1' } }).status ?? 2);
const { check, defect, control, tmp, say, sleep, together, Cluster, THREE_NODES, write, read, must, show } = require('../lib');

const VALUES = 800, PER_SECOND = +process.env.PER_SECOND || 32, OVERWRITES = 4000;

check(async () => {
  const disks = [...'abc'].map(id => `${tmp}/${id}`);
  for (const disk of disks) {
    fs.mkdirSync(disk);
    execFileSync('mount', ['-t', 'tmpfs', '-o', 'size=800m', 'tmpfs', disk]);
  }
  process.on('exit', () => { spawnSync('umount', ['-l', ...disks]); fs.rmSync(tmp, { recursive: true, force: true }); });
  const free = () => `${disks.map(disk => fs.statfsSync(disk)).map(it => it.bavail * it.bsize >> 20).join(', ')} MiB are free`;
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--warm-up=false', '--checkpoint-bytes', `${16 << 20}`, ...process.env.ONE ? ['--partitions', '1'] : []] });
  const set = i => write(a, `register/r${i}/set`, { value: randomBytes(187500).toString('base64') }, { seconds: 20 });
  let next = 0, failure;
  await together(8, async () => { while (next < VALUES) await must(set(next++)); });
  say(`all values are stored, and ${free()}`);
  next = 0;
  await together(4, async () => {
    while (next < OVERWRITES && !failure) {
      if (next % 400 === 0) say(`after ${next} overwrites, ${free()}`);
      const [answer] = await Promise.all([set(next++ % (control ? 8 : VALUES)), sleep(4000 / PER_SECOND)]);
      if (answer.status !== 200) failure = answer;
    }
  });
  if (!failure) return `${OVERWRITES} overwrites succeeded, and ${free()}`;
  say(`overwrite ${next} gets ${show(failure)} for 20 s, and ${free()}; the load ends`);
  await sleep(200_000);
  const answers = await together(20, i => write(a, `register/r${i}/set`, { value: 'x' }, { seconds: 10 })), failed = answers.filter(it => it.status !== 200);
  if (failed.length) defect(`200 s after the load has ended, ${failed.length} of 20 small writes get ${show(failed[0])}, a read gets ${(await read(a, 'register/r30/get', { seconds: 10 })).status}, and ${free()}`);
  defect(`writes failed for 20 s, though they are served again 200 s later, and ${free()}`);
}, 900);
