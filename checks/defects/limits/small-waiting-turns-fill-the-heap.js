// Happens: 40,000 small objects each get one message, and its turn calls one desk with no arguments. The waiting turns count for 2 bytes each, so none is refused, and they fill the host's heap of 256 MB. An unrelated object then takes no write for over 20 s.
// Should: the host holds such turns back, and a flood on some objects does not keep the others from taking writes for 10 s. With --control the same messages make no call.
const fs = require('fs');
const { check, defect, control, say, sleep, together, write, Cluster, THREE_NODES, jar } = require('../lib');
const { TREE = '.', COUNT = 40000, HEAP = '256m', WATCH_S = 70 } = process.env;

check(async () => {
  const flags = ['--partitions', '1', '--warm-up=false', '--rtt=a-b=30,a-c=150,b-c=80'];
  const { a } = await Cluster.start({ a: THREE_NODES.a, b: 'store,coordinator', c: 'store,coordinator' }, { tree: TREE, heap: `${HEAP} -Xlog:gc`, flags, apps: [await jar(`${__dirname}/types/Clerk.java`, TREE)] });
  together(COUNT / 500, i => write(a, `clerk/s${i}/spread`, { from: i * 500, count: 500, desk: control ? '' : 'desk' }, { seconds: 60 }));
  const log = () => fs.readFileSync(`${a.data}.log`, 'utf8'), count = text => log().split(text).length - 1;
  let longest = 0;
  for (const end = Date.now() + WATCH_S * 1000; Date.now() < end && a.alive; await sleep(4000)) {
    const began = Date.now(), { status } = await write(a, 'clerk/other/take', {}, { seconds: 20 });
    longest = Math.max(longest, Date.now() - began);
    say(`an unrelated write gets ${status} after ${Date.now() - began} ms; the last collection left ${log().match(/(?<=->)\d+M\S*/g)?.at(-1)}`);
  }
  const full = count('The heap stays nearly full');
  const figures = `an unrelated write waited ${Math.round(longest / 1000)} s, the host ${a.alive ? 'runs' : 'has ended'}, and has said ${full} times that its heap stays nearly full`;
  return !a.alive || (full && longest > 10000) ? defect(figures) : figures;
});
