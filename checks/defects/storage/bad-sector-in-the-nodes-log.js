// Happens: a store is killed, and one sector of the log that its replicas share cannot be read (EIO). Each replica reads that log as it starts, so all of them could fail for ever.
// Should: they read around it, and the store is ready with every write. With --control the sector holds wrong bytes. Needs gcc.
const fs = require('fs'), { execFileSync } = require('child_process');
const { check, defect, control, tmp, say, until, Cluster, THREE_NODES, request, write, read, must, show } = require('../lib');

check(async () => {
  execFileSync('gcc', ['-shared', '-fPIC', '-o', `${tmp}/bad-sector.so`, `${__dirname}/lib/bad-sector.c`, '-ldl']);
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1', '--warm-up=false'], heap: '512m' }), { a, c } = cluster;
  for (let i = 0; i < 50; i++) await must(write(c, 'counter/x/add', { by: 1 }));
  await c.kill();
  const log = `${c.data}/groups/node-log`, [file] = fs.readdirSync(log).map(name => `${log}/${name}`).sort((x, y) => fs.statSync(y).mtimeMs - fs.statSync(x).mtimeMs);

  if (control) {
    fs.writeFileSync(file, fs.readFileSync(file).fill(0x55, 0, 512));
    c.start();
  } else {
    fs.linkSync(file, `${tmp}/held`); // So that no new file gets its number.
    c.start({ env: { LD_PRELOAD: `${tmp}/bad-sector.so`, BAD_INODE: fs.statSync(file, { bigint: true }).ino, BAD_OFFSET: 0 } });
  }
  say(`c starts with the first sector of its last lap ${control ? 'overwritten' : 'unreadable'}`);
  let last;
  if (!await until(75, async () => (last = await request(c, 'GET', '/readyz', { timeout: 2000 })).status === 200)) {
    if (!last.status) throw new Error(`c does not answer: ${c.lastWords}`);
    defect(`after 75 s, c still says ${last.text}`);
  }
  if (!control && !fs.readdirSync(`${c.data}/groups`).some(name => name.endsWith('.unreadable'))) throw new Error('no replica met the sector');
  await a.kill();
  const total = await read(c, 'counter/x/get', { seconds: 30 });
  if (total.body !== 50) defect(`50 was acknowledged, and a read gets ${show(total)}`);
  return 'c is ready, and the total is 50';
});
