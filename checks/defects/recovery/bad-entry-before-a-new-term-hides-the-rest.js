// Happens: the shard's leader c is killed, and a and b go on in a new term. b's disk is emptied, and a has one bad bit in the last entry of the old term, which c has whole. Nothing is lent, and the vouch that the shard asks for loses all later writes.
// Should: promise 103: no loss "if one voter still has each write". (With --control the bit is one entry earlier.)
const fs = require('fs');
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, request, write, read, must, show } = require('./lib');
const { completeLog } = require('../lib/logs');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1', '--warm-up=false'], heap: '512m' }), { a, b, c } = cluster;
  const add = async (node, times) => { while (times--) await must(write(node, 'counter/x/add', { by: 1 })); };
  await add(c, 20);
  const shard = await cluster.shardOf('counter/x');
  function entriesOf(node) {
    const folder = `${node.data}/groups/${shard}/log`, entries = [];
    for (const name of fs.readdirSync(folder)) {
      const file = `${folder}/${name}`, bytes = fs.readFileSync(file);
      for (let at = 0; at + 8 < bytes.length; at += 8 + bytes.readInt32BE(at)) {
        let p = at + 17;
        const varint = () => { let n = 0; for (let s = 0; ; s += 7) { n += (bytes[p] & 127) * 2 ** s; if (bytes[p++] < 128) return p++, n; } };
        entries.push({ file, lastByte: at + 7 + bytes.readInt32BE(at), term: varint(), index: varint() });
      }
    }
    return entries;
  }
  await sleep(3000);
  await c.kill();
  await add(a, 40);
  await sleep(2500);
  await Promise.all([a.kill(), b.kill()]);
  for (const node of [a, c]) completeLog(node, shard);
  const log = entriesOf(a), end = entriesOf(c).at(-1), at = log.findIndex(it => it.index === end.index && it.term === end.term);
  if (at < 0 || log[at + 1].term === end.term) throw new Error("no term begins just after c's log");
  const bad = log[control ? at - 1 : at], bytes = fs.readFileSync(bad.file);
  bytes[bad.lastByte] ^= 1;
  fs.writeFileSync(bad.file, bytes);
  b.wipe();
  say(`c ends at ${end.index}, a at ${log.at(-1).index}, and a's entry ${bad.index} is bad`);
  cluster.nodes.forEach(node => node.start());
  let total = await read(a, 'counter/x/get', { seconds: 65 });
  if (total.status !== 200) {
    const advice = (await request(a, 'GET', '/readyz')).text;
    say(`a says: ${advice.split('\n')[0]}`);
    if (!/vouch/.test(advice)) throw new Error('the shard is down, but asks for no vouch');
    await until(90, async () => { for (const node of cluster.nodes) await node.vouch(); return (total = await read(a, 'counter/x/get', { seconds: 3 })).status === 200; }, 'the vouch');
  }
  if (total.body !== 60) defect(`60 was acknowledged, and after the vouch a read gets ${show(total)}`);
  return 'the total is 60';
});
