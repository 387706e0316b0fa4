// Takes a cluster of an older build to this one, with data, idempotency keys, and waiting alarms, messages and effects. Nothing may be lost or applied twice.
//
//   node checks/upgrade.js OLD_TREE rolling    from a618a64b: one region at a time, under load and with an archive. One region goes back on the way
//   node checks/upgrade.js OLD_TREE stop       all are killed under load, and start on this build
//   node checks/upgrade.js OLD_TREE habit      one is upgraded alone, is refused, and goes back. Then all stop
//   node checks/upgrade.js OLD_TREE late       one is down long before the stop. The others wait for it, and it comes back first on the old build
//   node checks/upgrade.js OLD_TREE refill     all stop, and one comes back with an empty disk
//   node checks/upgrade.js OLD_TREE crash      all stop, and each is killed again as soon as it has marked its folder
//   node checks/upgrade.js OLD_TREE restore    this build restores a backup that the old one made
//
// Some turns have paid on the old build, and finish only after the upgrade, or in a cluster that this build has restored.
// From 0.2.0 on, a call is saved only together with its turn, so those releases leave no such turns.
// 0476bc1 has no alarms, messages, calls or backups, so it takes only `stop`, which checks its state, events and keys.
// `habit`, `late` and `crash` are for releases before a618a64b, which share no cluster with this build.
// With --tls after these, the nodes have certificates. With --apart, `rolling` has stores and coordinators in processes of their own, and with --kill it kills nodes.
// OLD_TREE is a built checkout. The exit status is that of the checks in defects/.
const assert = require('assert'), fs = require('fs'), path = require('path'), { isDeepStrictEqual } = require('util');
const { check, defect, tmp, say, sleep, until, together, Cluster, THREE_NODES, jar, write, read, must, newKey, show } = require('./defects/lib');
const { restore, urlOf } = require('./defects/lib/backups');
const { certificate } = require('./defects/lib/secured');
const { Relays, HalfDoneTurns } = require('./upgrade/calls');
const { tenure, isMarked, isPastGoingBack, requireUnfinished, requireWayBack, requireOldNodeNamed, requireRaised, requireOldReleaseRefused } = require('./upgrade/format');
const { ARCHIVE, Moments } = require('./upgrade/history');
const { store, requireOldEvents } = require('./upgrade/stored');

const [oldTree, way] = process.argv.slice(2), SHOPS = 6, FLOOD = 100, label = { text: 'é😀', weight: 1.5, tags: [null, true] };
const oldTreeHas = file => fs.existsSync(`${oldTree}/${file}`), hasSavedWork = oldTreeHas('api/src/main/java/io/tenure/api/Alarm.java');
const hasCallLogs = oldTreeHas('server/modules') || oldTreeHas('server/src/main/java/io/tenure/host/calls/CallLogs.java');
const hasAtomicCalls = oldTreeHas('server/modules') || oldTreeHas('server/src/main/java/io/tenure/host/calls/Participant.java');
const isRolling = way === 'rolling', APART = { a: 'edge,host', b: 'edge,host', c: 'edge,host', a1: 'store,coordinator', b1: 'store,coordinator', c1: 'store,coordinator' };
const flags = build => ['--partitions', '1', '--checkpoint-bytes', '8192', ...isRolling ? [`--archive=${ARCHIVE}`] : [], ...hasSavedWork ? ['--config', `build=${build}`] : []];
// Half-done turns keep it waiting for up to 100 s at each of three gates.
const LIMIT_S = isRolling ? 900 : 600;
const orders = [];
let longestMs = 0, relays, halfDone, moments;

const send = (node, { shop, id, waitsForUpgrade, key }, seconds) => write(node, `orders/shop${shop}/place`, { id, waitsForUpgrade, label }, { key, seconds });

/** Tries the nodes in turn, under one key, so that a retry may begin on one build and end on the other. */
async function place(cluster, waitsForUpgrade) {
  const n = orders.length, began = Date.now();
  const order = { shop: n % SHOPS, id: `o${n}`, waitsForUpgrade, key: n % 4 ? newKey() : `opaque-${n}` };
  orders.push(order);
  for (let turn = n + Math.floor(n / SHOPS); order.result === undefined; turn++) {
    const node = cluster.nodes[turn % 3], answer = await send(node, order, 3);
    if (answer.status === 200) order.result = answer.body;
    else if (answer.status && !answer.body?.retryable) defect(`${node.id} answered ${order.id} with ${answer.text}`);
  }
  longestMs = Math.max(longestMs, Date.now() - began);
}

async function underLoad(cluster, change) {
  let isOver = false;
  longestMs = 0;
  const load = together(3, async () => { for (; !isOver; await sleep(500)) await place(cluster, false); });
  const calls = Promise.all([relays.run(() => isOver), isRolling && relays.move(() => isOver)]);
  await sleep(2000);
  await change();
  isOver = true;
  await Promise.all([load, calls]);
  say(`${orders.length} orders are placed, and the slowest took ${longestMs} ms`);
}

function useThisBuild(cluster) { Object.assign(cluster, { tree: '.', flags: flags('new') }); }

async function restartAll(cluster, whileDown = () => {}) {
  await Promise.all(cluster.nodes.map(node => node.kill()));
  whileDown();
  useThisBuild(cluster);
  await Promise.all(cluster.nodes.map(node => node.start().ready()));
}

async function leaveOneBehind(cluster) {
  const { a, b, c } = cluster;
  await c.kill();
  // After 45 s of silence, its groups go on with two voters.
  await sleep(60_000);
  await Promise.all([a.kill(), b.kill()]);
  useThisBuild(cluster);
  [a, b].forEach(node => node.start());
  c.start({ tree: oldTree });
  await requireOldNodeNamed(a, c);
  await sleep(5000);
  if (isMarked(a) || isMarked(b)) defect('two restarted coordinators have gone on without the third');
  await c.kill();
  c.start();
  await Promise.all(cluster.nodes.map(node => node.ready()));
}

async function crashAtTheCommitPoint(cluster) {
  await Promise.all(cluster.nodes.map(node => node.kill()));
  useThisBuild(cluster);
  await Promise.all(cluster.nodes.map(async node => {
    node.start();
    while (!isMarked(node)) await sleep(1);
    await node.kill();
    await node.start().ready();
  }));
}

async function restartRegion(cluster, region, build) {
  const nodes = cluster.nodes.filter(node => node.id[0] === region);
  await Promise.all(nodes.map(node => node.kill(process.argv.includes('--kill') ? 'SIGKILL' : 'SIGTERM')));
  nodes.forEach(node => node.start({ tree: build === 'old' ? oldTree : '.', flags: flags(build) }));
  for (const node of nodes) if (!await node.settled()) defect(`${node.id} ended on the ${build} build: ${node.lastWords}`);
  say(`region ${region} runs the ${build} build`);
  await sleep(5000);
  await moments.note();
}

async function oneRegionAtATime(cluster) {
  const nodesOf = regions => cluster.nodes.filter(node => regions.includes(node.id[0]));
  await moments.note();
  await restartRegion(cluster, 'a', 'new');
  await requireUnfinished(cluster, nodesOf('bc'));
  await restartRegion(cluster, 'b', 'new');
  await Promise.all([halfDone.finish('mixed'), moments.requireRestorable(0)]);
  const backup = await tenure(oldTree, 'backup', path.join(tmp, 'mixed-backup'), '--url', urlOf(cluster.b1 ?? cluster.b));
  if (backup.hasFailed) defect(`the old release's backup failed in the mixed cluster: ${backup.output}`);
  await restartRegion(cluster, 'b', 'old');
  await requireUnfinished(cluster, nodesOf('bc'));
  await restartRegion(cluster, 'c', 'new');
  await restartRegion(cluster, 'b', 'new');
  useThisBuild(cluster);
  if (!await until(40, () => cluster.nodes.every(isPastGoingBack))) defect('every node is upgraded, and the format has not risen');
  await requireRaised(cluster);
  await sleep(5000);
  await moments.note();
}

/** Debtor, with a payment that outlives its turn. */
function independentDebtor() {
  const source = path.join(tmp, 'Debtor.java'), text = fs.readFileSync(`${__dirname}/defects/types/Debtor.java`, 'utf8');
  fs.writeFileSync(source, text.replace('.call(Debtor::pay, millis)', '.independently("pay")$&'));
  return source;
}

/** Among certificates, an edge needs one to act for an operator. Gives the node's flags. */
function giveAdminToken(node) {
  node.adminToken = process.env.TENURE_ADMIN_TOKEN = 'the-admin-token-of-the-upgrade-check';
  fs.writeFileSync(`${tmp}/admin.token`, node.adminToken);
  return ['--admin-token-file', `${tmp}/admin.token`];
}

const ways = {
  rolling: cluster => underLoad(cluster, () => oneRegionAtATime(cluster)),

  stop: cluster => underLoad(cluster, () => restartAll(cluster)),

  habit: cluster => underLoad(cluster, () => requireWayBack(cluster).then(() => restartAll(cluster))),

  late: cluster => underLoad(cluster, () => leaveOneBehind(cluster)),

  refill: cluster => underLoad(cluster, () => restartAll(cluster, () => cluster.b.wipe())),

  crash: cluster => underLoad(cluster, () => crashAtTheCommitPoint(cluster)),

  async restore(cluster) {
    const place = path.join(tmp, 'backup');
    await underLoad(cluster, () => {});
    const backup = await tenure(oldTree, 'backup', place, '--url', urlOf(cluster.a));
    if (backup.hasFailed) throw new Error(`the old build's backup failed: ${backup.output}`);
    useThisBuild(cluster);
    await restore(cluster, place).catch(error => defect(`the restore failed: ${error.message}`));
  },
};

async function requireEachOnce(node, name, expected) {
  let counts;
  const missing = () => expected.filter(what => !counts[what]);
  await until(60, async () => { counts = await must(read(node, `orders/${name}/counts`)); return !missing().length; });
  if (missing().length) defect(`${missing().length} pieces of saved work were lost, such as ${missing().slice(0, 5)}`);
  const doubled = expected.filter(what => counts[what] > 1);
  if (doubled.length) defect(`these were applied twice: ${doubled}`);
}

async function judge(cluster) {
  await together(SHOPS, async shop => {
    const own = orders.filter(order => order.shop === shop), node = cluster.nodes[shop % 3];
    for (const order of own) {
      const answer = await send(node, order, 30);
      if (answer.body !== order.result) defect(`a repeat of ${order.id} got ${show(answer)}, and not ${order.result}`);
    }
    const placed = await must(read(node, `orders/shop${shop}/placed`)), parcels = await must(read(node, `orders/shop${shop}/parcels`));
    if (placed !== own.length) defect(`shop${shop} counts ${placed} orders, and ${own.length} were placed`);
    if (!isDeepStrictEqual(parcels, Object.fromEntries(own.map(({ id }) => [id, { id, sizes: [1, 2], label }])))) defect(`the parcels of shop${shop} have changed`);
  });
  await requireEachOnce(cluster.a, 'archive', orders.flatMap(({ id }) => [`message ${id}`, `alarm ${id}`, `effect ${id}`]));
  await requireEachOnce(cluster.b, 'slow', Array.from({ length: FLOOD }, (_, i) => `message ${i}`));
  for (const node of cluster.nodes) if (!node.alive) defect(`${node.id} ended: ${node.lastWords}`);
}

check(async () => {
  assert(Object.hasOwn(ways, way), 'usage: node checks/upgrade.js OLD_TREE rolling|stop|habit|late|refill|crash|restore [--tls]');
  assert(hasSavedWork || way === 'stop', 'that release can be upgraded only by `stop`');
  const apps = hasSavedWork ? [await jar('Orders.java', oldTree), await jar(isRolling ? independentDebtor() : 'Debtor.java', oldTree)] : [];
  const cluster = await Cluster.start({}, { tree: oldTree, flags: flags('old'), heap: '512m', apps });
  for (const [id, roles] of Object.entries(isRolling && process.argv.includes('--apart') ? APART : THREE_NODES)) {
    const node = cluster.add(id, roles);
    if (process.argv.includes('--tls')) node.ownFlags = ['--tls-dir', await certificate(id, roles), ...isRolling ? giveAdminToken(node) : []];
  }
  await Promise.all(cluster.nodes.map(node => node.start().ready()));
  const requireStored = await store(cluster);
  if (!hasSavedWork) {
    await restartAll(cluster);
    await requireRaised(cluster);
    await requireStored();
    await requireOldEvents(cluster);
    return 'all state, events and keys are whole';
  }
  relays = await Relays.create(cluster);
  // An alarm that has thrown makes its independent calls anew.
  halfDone = isRolling ? await HalfDoneTurns.create(cluster, ['mixed', 'raised'], false, ['undelivered', 'effect'])
    : await HalfDoneTurns.create(cluster, hasAtomicCalls ? [] : ['raised', 'restored'], hasCallLogs);
  moments = new Moments(cluster);
  await together(2 * SHOPS, () => place(cluster, true));
  await must(write(cluster.a, 'orders/sender/flood', { messages: FLOOD }));
  say('the old build has work waiting');
  await ways[way](cluster);
  // Before calls were atomic, a retry on this build could get the answer that an old callee had saved.
  const haveMet = relays.directions.has('old to new') || (hasAtomicCalls && relays.directions.has('new to old'));
  if (haveMet !== isRolling) defect(`old and new hosts ${haveMet ? '' : 'never '}called each other`);
  await requireRaised(cluster);
  await Promise.all([judge(cluster), requireStored(), relays.judge(), halfDone.finish('raised'), way !== 'restore' && requireOldEvents(cluster)]);
  if (isRolling) await moments.judge();

  const later = path.join(tmp, 'later-backup'), backup = await tenure('.', 'backup', later, '--url', urlOf(cluster.a1 ?? cluster.a));
  if (backup.hasFailed) defect(`a backup of the upgraded cluster failed: ${backup.output}`);
  if (hasCallLogs || hasAtomicCalls) await requireOldReleaseRefused(cluster, oldTree, later);
  await restore(cluster, later).catch(error => defect(`the restore of the upgraded cluster failed: ${error.message}`));
  await Promise.all([judge(cluster), requireStored(), relays.judge(), halfDone.finish('restored')]);
  for (const index of isRolling ? [0, 2, moments.times.length - 1] : []) await moments.requireWholeClusterAt(index, cluster);
  return `all ${orders.length} orders, and their alarms, messages and effects, were applied once, and no half-done turn paid twice`;
}, LIMIT_S);
