// What docs/upgrading.md promises of a cluster's format: it rises by itself, and the old release is refused from then on.
const { execFile } = require('child_process'), fs = require('fs'), path = require('path');
const { defect, tmp, children, say, until, request } = require('../defects/lib');
const { urlOf } = require('../defects/lib/backups');

/** Runs a command of a checkout's ./tenure. */
const tenure = (tree, ...args) => new Promise(resolve => children.push(execFile(path.resolve(tree, 'tenure'), args,
  (error, stdout, stderr) => resolve({ hasFailed: Boolean(error), output: stdout + stderr }))));

const status = cluster => tenure('.', 'status', '--url', urlOf(cluster.a));

async function requireRaised(cluster) {
  let last;
  const isRaised = await until(40, async () => !(last = await status(cluster)).hasFailed && !last.output.includes('An upgrade is unfinished'));
  if (!isRaised) defect(`every node is upgraded, and status says: ${last.output}`);
  say('the format is raised');
}

/** Only node a runs this build. */
async function requireStatusOfWaitingCalls(cluster) {
  let last;
  const isTold = await until(20, async () => (last = await status(cluster)).output.replace(/\s+/g, ' ').includes('writing methods wait until you have upgraded or removed b, c.'));
  if (!isTold) defect(`calls wait for b and c, and status says: ${last.output}`);
}

async function requireRefusal(what, command, words) {
  const { hasFailed, output } = await command;
  if (!hasFailed || !words.test(output)) defect(`${what} was not clearly refused: ${output}`);
}

/** `backup` is one that this build has taken since the format rose. */
async function requireOldReleaseRefused(cluster, oldTree, backup) {
  await requireRefusal('a backup by the old release', tenure(oldTree, 'backup', path.join(tmp, 'refused'), '--url', urlOf(cluster.a)), /older/);
  await requireRefusal('a restore by the old release', tenure(oldTree, 'restore', '--verify-only', backup), /format/);

  const node = cluster.c, aside = `${node.data}.aside`;
  await node.kill('SIGTERM');
  node.start({ tree: oldTree });
  if (!await until(30, () => !node.alive)) defect('the old release runs on a raised folder');
  if (!/format/.test(node.lastWords)) defect(`on a raised folder, the old release ended with: ${node.lastWords}`);

  fs.renameSync(node.data, aside);
  node.start({ tree: oldTree });
  let answer;
  await until(30, async () => (answer = await request(node, 'GET', '/readyz')).status === 200 || answer.text.includes('cannot share a cluster'));
  if (!answer.text.includes('cannot share a cluster')) defect(`on an empty folder, the old release's /readyz says: ${answer.status} ${answer.text}`);
  await node.kill();
  node.wipe();
  fs.renameSync(aside, node.data);
  await node.start().ready();
  say('the old release is refused on a raised folder, on an empty one, as backup and as restore');
}

module.exports = { tenure, requireStatusOfWaitingCalls, requireRaised, requireOldReleaseRefused };
