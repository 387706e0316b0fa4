// A cluster of a618a64b (OLD_TREE) with an archive, and that release's commands.
const path = require('path'), { spawn } = require('child_process');
const { say, tmp, children, Cluster, THREE_NODES, ARCHIVE, FLAGS } = require('.');

const OLD = path.resolve(process.env.OLD_TREE ?? '../old');

const startOld = () => Cluster.start(THREE_NODES, { tree: OLD, flags: [...FLAGS, `--archive=${ARCHIVE}`], heap: '512m' });

async function restartOn(tree, node) {
  await node.kill('SIGTERM');
  await node.start({ tree }).ready();
}

/** It is ended after 100 s. */
const old = (...args) => new Promise(resolve => {
  const child = spawn(`${OLD}/tenure`, args, { timeout: 100000 });
  let output = '';
  children.push(child);
  for (const stream of [child.stdout, child.stderr]) stream.on('data', data => output += data);
  child.on('close', status => {
    say(`0.4.0's ${args.join(' ').replaceAll(`${tmp}/`, '')}: ${status}, ${output.trim().split('\n').slice(-4).join(' | ').slice(0, 700)}`);
    resolve({ status, output });
  });
});

module.exports = { OLD, startOld, restartOn, old };
