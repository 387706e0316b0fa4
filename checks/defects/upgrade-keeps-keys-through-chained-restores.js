// Keys of every shape go through a restore that is cut short and run again, a move, and the restore of a second backup. It begins on TREE_D105F5D5, if that is set.
// Should: a repeat gets its first result within the key window, and is never applied again.
const { spawn } = require('child_process'), { once } = require('events'), { randomBytes } = require('crypto'), path = require('path');
const { check, defect, tmp, children, sleep, until, say, Cluster, THREE_NODES, request, write, must, newKey, show } = require('./lib');
const { command, urlOf } = require('./lib/backups');

check(async () => {
  const flags = ['--partitions', '1', '--key-window', '100s'], cluster = await Cluster.start(THREE_NODES, { tree: process.env.TREE_D105F5D5 ?? '.', flags, heap: '512m' }), { a, nodes } = cluster;
  const hex = randomBytes(16).toString('hex'), keys = [hex, hex.toUpperCase(), 'opaque', newKey(), newKey(Date.now() + 86400e3)], began = Date.now();
  for (const key of keys) await must(write(a, 'counter/x/add', { by: 1 }, { key }));
  async function repeat(when) {
    const answers = [];
    for (const key of keys) answers.push(show(await write(a, 'counter/x/add', { by: 1 }, { key })));
    say(`${when}: ${answers}`);
    const mayExpire = Date.now() - began > 95000;
    if (answers.some((answer, i) => answer !== `${i + 1}` && !(mayExpire && answer === '422 key_expired'))) defect(`${when}, the repeats got ${answers}`);
    return answers;
  }
  for (const name of ['first', 'second']) {
    const place = path.join(tmp, name), backup = command('backup', place, '--url', urlOf(a));
    if (await backup.ended !== 0) throw new Error(backup.lastLine);
    for (const node of nodes) { await node.kill(); node.wipe(); }
    for (const node of nodes) node.start({ tree: '.', flags: [...flags, '--await-restore'] });
    await until(90, async () => /restore/.test((await request(a, 'GET', '/readyz', { timeout: 2000 })).text), 'the new cluster');
    const cut = spawn('./tenure', ['restore', place, '--replace', '--url', urlOf(a)]);
    children.push(cut);
    for (const stream of [cut.stdout, cut.stderr]) stream.on('data', data => /objects are in place/.test(data) && cut.kill('SIGKILL'));
    await once(cut, 'exit');
    await sleep(2000);
    const again = command('restore', place, '--replace', '--url', urlOf(a));
    if (await again.ended !== 0) throw new Error(again.lastLine);
    await repeat(`after the ${name} restore (${again.lastLine})`);
    await must(request(a, 'POST', '/v1/admin/objects/counter/x/move', { body: JSON.stringify({ home: name === 'first' ? 'b' : 'c' }) }));
    await repeat('after a move');
  }
  while ((await repeat('later')).some(answer => answer.length === 1)) await sleep(15000);
  return 'no key was forgotten early or applied again';
});
