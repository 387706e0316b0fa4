// What docs/upgrading.md promises of a cluster's format: it rises by itself, a node can go back until then, and the old release is refused afterwards.
const { execFile } = require('child_process'), fs = require('fs'), path = require('path');
const { defect, tmp, children, say, sleep, until, request } = require('../defects/lib');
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

const isMarked = node => fs.readFileSync(`${node.data}/identity`, 'utf8').startsWith('format 8,');

/** A data folder's number is its format's plus three. */
const isPastGoingBack = node => fs.readFileSync(`${node.data}/identity`, 'utf8').startsWith('format 9,');

/** `old` are the nodes that a rolling upgrade has yet to reach. */
async function requireUnfinished(cluster, old) {
  let last;
  const namesThem = async () => (last = await status(cluster)).output.includes(`until you have upgraded or removed ${old.map(node => node.id).sort().join(', ')}.`);
  if (!await until(40, async () => await namesThem() && !last.hasFailed)) defect(`${old.map(node => node.id)} are old, and status says: ${last.output}`);
  if (cluster.nodes.some(isPastGoingBack)) defect('a folder has the new format while an old node runs');
}

async function requireOldNodeNamed(node, old) {
  let answer;
  const namesIt = new RegExp(`an earlier release.* runs on \\[[^\\]]*\\b${old.id}\\b.*Do not run ./tenure vouch`);
  if (!await until(30, async () => namesIt.test((answer = await request(node, 'GET', '/readyz')).text))) defect(`${old.id} is old, and ${node.id}'s /readyz says: ${answer.text}`);
}

/** The size and time of each file of each replica, except the map's. */
function filesOf(node) {
  const groups = `${node.data}/groups`, names = fs.readdirSync(groups, { recursive: true }).filter(name => /^[1-9]/.test(name));
  return names.sort().map(name => ({ name, stat: fs.statSync(`${groups}/${name}`) })).map(({ name, stat }) => `${name} ${stat.size} ${stat.mtimeMs}`).join('\n');
}

/** Upgrades one node alone, and takes it back. */
async function requireWayBack(cluster) {
  const node = cluster.a;
  await node.kill('SIGTERM');
  const before = filesOf(node);
  node.start({ tree: '.' });
  await requireOldNodeNamed(node, cluster.b);
  await sleep(5000);
  const refusal = await tenure('.', 'vouch', '--node', urlOf(node), '--give-up', 'b,c');
  if (!/an earlier release still runs/.test(refusal.output)) defect(`a vouch beside old nodes got: ${refusal.output}`);
  if ((await request(node, 'GET', '/readyz')).status === 200) defect('a node that was upgraded alone says that it is ready');
  await node.kill();
  if (isMarked(node) || filesOf(node) !== before) defect('a node that was upgraded alone has changed its disk');
  await node.start().ready();
  say('a node that was upgraded alone has gone back');
}

async function requireRefusal(what, command, words) {
  const { hasFailed, output } = await command;
  if (!hasFailed || !words.test(output)) defect(`${what} was not clearly refused: ${output}`);
}

/** `backup` is one that this build has taken since the format rose. */
async function requireOldReleaseRefused(cluster, oldTree, backup) {
  await requireRefusal('a backup by the old release', tenure(oldTree, 'backup', path.join(tmp, 'refused'), '--url', urlOf(cluster.a1 ?? cluster.a)), /older/);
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

module.exports = { tenure, isMarked, isPastGoingBack, requireUnfinished, requireWayBack, requireOldNodeNamed, requireRaised, requireOldReleaseRefused };
