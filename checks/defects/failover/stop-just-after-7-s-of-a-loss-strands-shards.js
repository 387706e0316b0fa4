// Happens: region a dies, and b gets SIGTERM 7.2 s later and is started again. Shards that a led, above all one whose lead went on to its refuge, then serve nothing while a is away.
// Should: 7 s of silence are enough before a SIGTERM, also through a change of leader (failures.md), so all shards take writes once b is back.
// With --control the SIGTERM comes after 12 s. --tree=DIR runs another build.
const fs = require('fs');
const { check, defect, control, say, sleep, Cluster, THREE_NODES, write, must, show } = require('../lib');

const tree = process.argv.find(arg => arg.startsWith('--tree='))?.slice(7) ?? '.';

check(async () => {
  const flags = ['--rtt', 'a-b=30,a-c=80,b-c=150', '--shards-per-store', '2'];
  const cluster = await Cluster.start(THREE_NODES, { tree, flags, heap: '512m' });
  const { a, b, c } = cluster, calls = [];
  for (const node of cluster.nodes) {
    for (let i = 0; i < 8; i++) {
      calls.push(`counter/${node.id}${i}/add`);
      await must(write(node, calls.at(-1), { by: 1 }));
    }
  }
  await sleep(10000);
  let isWriting = true;
  calls.forEach(async call => { for (; isWriting; await sleep(300)) await write(c, call, { by: 1 }, { seconds: 3 }); });
  await sleep(1000);

  say('a is killed');
  await a.kill();
  await sleep(control ? 12000 : 7200);
  say('b gets SIGTERM');
  await b.kill('SIGTERM');
  isWriting = false;
  say('b has ended, and is started again');
  b.start();

  const answers = await Promise.all(calls.map(call => write(c, call, { by: 1 }, { seconds: 70 })));
  const groupsIn = pattern => [...new Set([b, c].flatMap(node => [...fs.readFileSync(`${node.data}.log`, 'utf8').matchAll(pattern)].map(match => Number(match[1]))))].sort((x, y) => x - y);
  say(`handed to the refuge: groups ${groupsIn(/Group (\d+): .*its objects go there/g)}; went on with two voters: ${groupsIn(/Group (\d+): changing voters/g)}`);
  const stuck = calls.filter((_, i) => answers[i].status !== 200);
  if (stuck.length) defect(`for 70 s after b's restart, ${stuck.length} of ${calls.length} objects took no write: ${stuck[0]} got ${show(answers[calls.indexOf(stuck[0])])}`);
  return 'every object takes writes';
});
