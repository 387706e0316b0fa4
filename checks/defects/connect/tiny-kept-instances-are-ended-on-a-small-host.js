// Happens: a host with 2 GiB has 1,100 kept instances that hold one number each. It spreads them over so many Node processes that their idle size, with shared pages counted for each, passes the common limit. It kills one, starts another, and so on, so raw sockets close again and again without any fault.
// Should: instances that hold next to nothing live on, and their sockets stay open, as on 0.4.0. With --control the machine has 8 GiB.
// A preloaded library tells the host the machine's size. It needs cc.
const fs = require('fs'), path = require('path'), { execFileSync, spawnSync } = require('child_process');
if (!globalThis.WebSocket) process.exit(spawnSync(process.execPath, ['--experimental-websocket', ...process.argv.slice(1)], { stdio: 'inherit' }).status ?? 2);
const { check, defect, control, tmp, say, sleep, Cluster, THREE_NODES, build } = require('./lib');
const { TREE = '.', ROOMS = 1100, SECONDS = 50, BUNDLE } = process.env;

const textOf = file => { try { return fs.readFileSync(file, 'utf8'); } catch { return ''; } };
const workersOf = node => fs.readdirSync('/proc').filter(Number).filter(pid => textOf(`/proc/${pid}/status`).includes(`PPid:\t${node.child.pid}\n`));
const mibOf = (pids, kind) => pids.reduce((sum, pid) => sum + +(RegExp(`^${kind}:\\s+(\\d+)`, 'm').exec(textOf(`/proc/${pid}/smaps_rollup`))?.[1] ?? 0), 0) >> 10;

check(async () => {
  execFileSync('cc', ['-shared', '-fPIC', '-o', `${tmp}/small.so`, path.resolve(__dirname, 'types/small-machine.c'), '-ldl']);
  const apps = [BUNDLE ?? await build('lobbies.ts')];
  Object.assign(process.env, { LD_PRELOAD: `${tmp}/small.so`, MACHINE_MIB: control ? 8192 : 2048 });
  const { a } = await Cluster.start({ a: THREE_NODES.a, b: 'store,coordinator', c: 'store,coordinator' }, { tree: TREE, apps, heap: '384m -XX:-UseContainerSupport', flags: ['--warm-up=false', '--partitions', '1'] });
  let closes = {}, echoes = 0, open = 0;
  function join(i) {
    const socket = new WebSocket(`ws://127.0.0.1:${a.http}/v1/raw/lobby/l${i}`);
    let timer;
    socket.onopen = () => { open++; socket.send('hi'); timer = setInterval(() => socket.send('hi'), 2000); };
    socket.onmessage = () => echoes++;
    socket.onclose = ({ code }) => { if (timer) { open--; closes[code] = (closes[code] ?? 0) + 1; } clearInterval(timer); setTimeout(() => join(i), 1000 + 1000 * Math.random()); };
  }
  for (let i = 0; i < ROOMS; i++) { join(i); await sleep(15); }
  for (let s = 0; s < SECONDS; s += 10) {
    await sleep(10000);
    const pids = workersOf(a);
    say(`${open} sockets are open, ${echoes} echoes, closes ${JSON.stringify(closes)}; ${pids.length} processes hold ${mibOf(pids, 'Pss')} MiB, which is ${mibOf(pids, 'Rss')} with shared pages counted for each`);
  }
  if (!echoes) throw new Error('no socket was answered');
  const kills = textOf(`${a.data}.log`).split('Kept instances hold over').length - 1;
  const figures = `the host has killed ${kills} processes, and ${closes[1012] ?? 0} sockets were closed with 1012`;
  return kills ? defect(figures) : figures;
});
