// An operator who upgrades at random: nodes with separate roles are killed or stopped under load, and start on either release, until all run this one.
// Objects move meanwhile. No acknowledged write may be lost, none may apply twice, and a folder that is not marked must still suit the old release.
//
//   node checks/upgrade/wander.js OLD_TREE [PLAN]
//
// PLAN is a number, which seeds the steps, or lists them, as in `a+,b+,c+ a-,b-,c- = a1!`. The nodes of one step restart together:
// `+` on this build, `-` on the old one, `!` on this build with an empty disk, and `<` with the disk that it had at its first stop.
// The step `=` waits until every counter takes a write.
const fs = require('fs');
const { check, defect, say, sleep, together, until, Cluster, STORES_APART, request, write, read, newKey, show } = require('../defects/lib');
const { isMarked, requireRaised } = require('./format');

const [oldTree, plan = '1'] = process.argv.slice(2), COUNTERS = 18, RANDOM_STEPS = 8;
let seed = Number(plan) || 1, isOver = false, moves = 0;
const below = bound => (seed = (seed * 48271) % 2147483647) % bound;
const counters = Array.from({ length: COUNTERS }, (_, i) => ({ name: `counter/c${i}`, keys: [] }));
const edgeOf = (cluster, turn) => cluster.nodes[turn % 3];

/** Each counter has one writer, so every answer is known beforehand. */
async function add(cluster, { name, keys }, key, expected) {
  for (let turn = expected; ; turn++) {
    const answer = await write(edgeOf(cluster, turn), `${name}/add`, { by: 1 }, { key, seconds: 2 });
    if (answer.status === 200 && answer.body === expected) return;
    if (answer.status && !answer.body?.retryable) defect(`write ${expected} of ${keys.length + 1} to ${name} got ${show(answer)}`);
  }
}

async function keepWriting(cluster, counter) {
  for (; !isOver; await sleep(300)) {
    const count = counter.keys.length + 1, key = count % 3 ? newKey() : `opaque-${count}`;
    await add(cluster, counter, key, count);
    counter.keys.push(key);
  }
}

async function keepMoving(cluster) {
  for (let turn = 0; !isOver; turn++, await sleep(150)) {
    const options = { body: JSON.stringify({ home: 'abc'[turn % 7 % 3] }), headers: { 'Content-Type': 'application/json' }, timeout: 2000 };
    const answer = await request(edgeOf(cluster, turn), 'POST', `/v1/admin/objects/${counters[turn % (COUNTERS / 2)].name}/move`, options);
    if (answer.status === 200) moves++;
  }
}

async function requireProgress(cluster) {
  const before = counters.map(({ keys }) => keys.length);
  if (await until(120, () => counters.every(({ keys }, i) => keys.length > before[i] + 1))) return;
  const stuck = counters.filter(({ keys }, i) => keys.length <= before[i] + 1).map(({ name }) => name);
  const reasons = await Promise.all(cluster.nodes.map(async node => `${node.id}: ${node.alive ? (await request(node, 'GET', '/readyz')).text : node.lastWords}`));
  defect(`${stuck} take no writes. ${reasons.join(' | ')}`);
}

async function restart(node, how) {
  if (!node.alive) defect(`${node.id} ended: ${node.lastWords}`);
  await node.kill(below(3) ? 'SIGKILL' : 'SIGTERM');
  const firstDisk = `${node.data}.first`;
  if (!fs.existsSync(firstDisk)) fs.cpSync(node.data, firstDisk, { recursive: true });
  if ('!<'.includes(how)) node.wipe();
  if (how === '<') fs.cpSync(firstDisk, node.data, { recursive: true });
  node.isOld = how === '-' && !isMarked(node);
  node.start({ tree: node.isOld ? oldTree : '.' });
  await until(90, async () => !node.alive || (await request(node, 'GET', '/healthz')).status, `${node.id} to start`);
  if (!node.alive && !(node.isOld && /format/.test(node.lastWords))) defect(`${node.id} does not start: ${node.lastWords}`);
}

/** The old release rightly ends when it reads of the commit point. */
function reviveRefused(cluster) {
  for (const node of cluster.nodes.filter(it => it.isOld && !it.alive && /format/.test(fs.readFileSync(`${it.data}.log`, 'utf8').slice(-2000)))) {
    say(`${node.id} was refused: ${node.lastWords}`);
    Object.assign(node, { isOld: false }).start({ tree: '.' });
  }
}

const randomStep = cluster => cluster.nodes.filter(() => below(3) === 0).map(({ id }) => id + '+-+'[below(3)]).join();

check(async () => {
  const cluster = await Cluster.start(STORES_APART, { tree: oldTree, flags: ['--partitions', '1', '--checkpoint-bytes', '8192'], heap: '512m' });
  for (const node of cluster.nodes) node.isOld = true;
  const load = Promise.all([...counters.map(counter => keepWriting(cluster, counter)), keepMoving(cluster)]);
  await requireProgress(cluster);
  await sleep(3000);
  const steps = Number(plan) ? Array.from({ length: RANDOM_STEPS }, () => randomStep(cluster)).filter(Boolean) : plan.split(' ');
  for (const step of steps) {
    if (step === '=') await requireProgress(cluster);
    else await Promise.all(step.split(',').map(it => restart(cluster[it.slice(0, -1)], it.at(-1))));
    await sleep(step === '=' ? 0 : 4000);
    reviveRefused(cluster);
    say(`after ${step}, the marked nodes are [${cluster.nodes.filter(isMarked).map(({ id }) => id)}]`);
  }
  await Promise.all(cluster.nodes.filter(({ isOld }) => isOld).map(node => restart(node, '+')));
  await requireProgress(cluster);
  await requireRaised(cluster);
  isOver = true;
  await load;
  await together(COUNTERS, async i => {
    const counter = counters[i], answer = await read(edgeOf(cluster, i), `${counter.name}/get`);
    if (answer.body !== counter.keys.length) defect(`${counter.name} took ${counter.keys.length} writes, and reads ${show(answer)}`);
    for (const [at, key] of counter.keys.entries()) await add(cluster, counter, key, at + 1);
  });
  for (const node of cluster.nodes) if (!node.alive) defect(`${node.id} ended: ${node.lastWords}`);
  return `${counters.flatMap(({ keys }) => keys).length} writes were each applied once, through ${moves} moves`;
}, 600);
