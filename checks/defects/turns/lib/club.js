// Three nodes that run Club.
const path = require('path'), all = require('../../operator/lib');
const tree = process.argv.includes('--old') ? process.env.OLD_TREE ?? path.resolve('../old') : '.';
async function start(from = tree) {
  const cluster = await all.Cluster.start(all.THREE_NODES, { tree: from, heap: '512m', flags: [...all.QUICK, '--partitions', '1'], apps: [await all.jar(path.join(__dirname, '../types/Club.java'), from)] });
  for (let i = 0; i < 5; i++) await all.must(all.write(cluster.a, `club/warm${i}-club/collect`, { members: ['ann'] }));
  return cluster;
}
const once = (node, call, args, key) => all.request(node, 'POST', `/v1/objects/${call}`, { body: JSON.stringify(args), headers: { 'Content-Type': 'application/json', 'Idempotency-Key': key } });
module.exports = { ...all, start, once };
