// Happens: c is behind, and b's disk is emptied. The log of a has every later write, one flipped bit in an old entry that c has too, and a torn tail as after a power cut. The shard says that no disk has the writes, and the vouch that it asks for loses them.
//   With --middle no tail is torn and no disk emptied: a has two bad entries, and b has one between them.
// Should: promise 103: no loss "if one voter still has each write". (--control leaves out the torn tail, or a's second bad entry.)
const fs = require('fs');
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, request, write, read, must, show } = require('./lib');
const { syncedSizes, completeLog } = require('../lib/logs');

const middle = process.argv.includes('--middle');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1', '--warm-up=false'], heap: '512m' }), { a, b, c } = cluster;
  await must(write(a, 'counter/x/add', { by: 1 }));
  const shard = await cluster.shardOf('counter/x'), offsets = {};
  const logOf = node => `${node.data}/groups/${shard}/log/${fs.readdirSync(`${node.data}/groups/${shard}/log`).at(-1)}`;
  for (let total = 2; total <= 120; total++) {
    await must(write(a, 'counter/x/add', { by: 1 }));
    if (total % 10) continue;
    await sleep(200);
    for (const node of cluster.nodes) offsets[node.id + total] = syncedSizes(node, shard)[logOf(node)] - 20;
    if (total === 20) await c.kill();
  }
  await sleep(2500);
  say('c was killed at a total of 20, and a and b are killed at 120');
  await Promise.all([a.kill(), b.kill()]);
  for (const node of [a, b]) completeLog(node, shard);

  function flip(node, total) {
    const bytes = fs.readFileSync(logOf(node));
    bytes[offsets[node.id + total]] ^= 1;
    fs.writeFileSync(logOf(node), bytes);
    say(`a bit flips in the log of ${node.id}, at the total of ${total}`);
  }
  if (middle) {
    flip(a, 30);
    flip(b, 60);
    if (!control) flip(a, 90);
  } else {
    flip(a, 10);
    if (!control) fs.appendFileSync(logOf(a), Buffer.of(0, 0, 0, 90, 1, 2)); // The start of a record that was never synced.
    b.wipe();
  }
  cluster.nodes.forEach(node => node.start());

  let total = await read(a, 'counter/x/get', { seconds: 65 });
  if (total.status !== 200) {
    const advice = (await request(a, 'GET', '/readyz')).text;
    say(`a says: ${advice.split('\n')[0]}`);
    if (!/vouch/.test(advice)) throw new Error('the shard is down, but asks for no vouch');
    await until(60, async () => {
      for (const node of cluster.nodes) await node.vouch();
      return (total = await read(a, 'counter/x/get', { seconds: 5 })).status === 200;
    });
  }
  if (total.body !== 120) defect(`the total was acknowledged as 120, and after the vouch that the nodes asked for a read gets ${show(total)}`);
  return 'the total is 120';
});
