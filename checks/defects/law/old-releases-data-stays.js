// Happens: nothing known. 02eea3b8 (OLD_TREE) stores marked text in chats and under keys, and crashes. After the upgrade a jurisdiction is declared, and other objects are erased.
// Should: the first text is then on no disk outside and its calls can be repeated, and the second is on no disk at all.
const path = require('path');
const { check, defect, say, Cluster, THREE_NODES, write, must, newKey, show } = require('../lib');
const { command, urlOf } = require('../lib/backups');
const { search, listed } = require('../lib/search');

const OLD = path.resolve(process.env.OLD_TREE ?? '../old');

check(async () => {
  const cluster = await Cluster.start({ ...THREE_NODES, d: 'edge,host,store' }, { tree: OLD, flags: ['--partitions=1', '--warm-up=false', '--initial-stores=4', '--checkpoint-bytes=200000'], heap: '512m' });
  const { a } = cluster, calls = [], wrong = [];
  const run = async (...args) => { const it = command(...args, '--url', urlOf(a)); if (await it.ended !== 0) throw new Error(it.lastLine); say(args.join(' ')); };
  for (const [name, mark] of [['eu%2Fann', 'INSIDE'], ['bob', 'ERASED']]) {
    for (let i = 0; i < 40; i++) await must(write(a, `chat/${name}/post`, { text: `${mark}-chat.`.repeat(100) }));
    for (const key of [newKey(), 'order-1', newKey(Date.now() + 86400000)]) {
      const call = () => write(a, `chat/${name}/history`, { limit: 40 }, { key });
      calls.push({ call, key, expected: mark === 'INSIDE' ? show(await call()) : (await must(call()), '422 key_expired') });
    }
  }
  for (const node of cluster.nodes) await node.kill();
  cluster.tree = '.';
  await Promise.all(cluster.nodes.map(node => node.start().ready()));
  say(`upgraded, with ${listed(search(/(INSIDE|ERASED)-chat/g, [a]))}`);

  await run('jurisdiction', 'add', 'eu', '--regions=b,c,d', '--prefix=eu/');
  const outside = search(/INSIDE-chat/g, [a]);
  await run('erase', 'chat/bob');
  for (const left of [outside, search(/ERASED-chat/g, cluster.nodes)]) if (left.size) wrong.push(listed(left));
  for (const { call, key, expected } of calls) {
    const again = show(await call());
    if (again !== expected) wrong.push(`the repeat under ${key} gets ${again.slice(0, 60)}`);
  }
  if (wrong.length) defect(wrong.join('; '));
  return "nothing of the earlier release's files was left";
});
