// What `run.js --layout crossed` adds to the usual load and faults. See README.md. Nothing here judges anything.
const { sleep, dice, until, each } = require('../util');
const { REGIONS } = require('../cluster');
const usualFaults = require('../faults');
const { Deployer } = require('./deploys');
const { watchForOrphans } = require('./orphans');
const { Placement } = require('./placement');
const { buildRelease } = require('./releases');
const { TYPES, typeOf, usesSql } = require('./types');

const INSPECTION = `SELECT (SELECT count(*) FROM entries), (SELECT group_concat(step) FROM steps),
  (SELECT group_concat(integrity_check) FROM pragma_integrity_check)`;

/** `follow` comes first, because no home follows for five minutes after a region was silent. */
function scheduleOf(random) {
  const others = [['grow', 'shrink'], 'stutter', 'old-disk', 'partial-and-kill', 'all-killed', 'mix', 'rolling', 'last-copy', 'freeze'];
  return ['follow', ...random.shuffle(others).flat()];
}

/** Asks busy, dormant and unwritten objects which release they run. */
async function askForReleases(load, random, isRunning) {
  while (isRunning()) {
    const name = random.pick([random.pick(load.movers), random.pick(load.plain), `cold-${random.below(500)}`, `unwritten-${random.below(200)}`]);
    load.read(name, { call: 'running' });
    await sleep(50);
  }
}

/** Looks into every database as an operator would, and asks some objects for their release. */
async function inspect({ client, edges }, load) {
  await each([...load.names].filter(usesSql), 50, name => until(30, async () => {
    const path = `/v1/admin/objects/${load.pathOf(name)}/sql?q=${encodeURIComponent(INSPECTION)}`;
    const { status, body } = await client.request(load.dice.pick(edges), 'GET', path, { about: { admin: 'sql', name, world: load.world } });
    return status && !body?.retryable;
  }));
  await each(load.plain.slice(0, 100), 20, name => load.read(name, { call: 'running' }));
}

async function prepare(cluster, load, say) {
  const { options, client } = cluster;
  const everyNode = [...cluster.nodes];
  const spares = cluster.nodes.splice(REGIONS.length);
  const placement = new Placement(cluster, load, spares, say);
  const first = await buildRelease(cluster, 1);
  cluster.apps = first.files;
  options['node-option'] = [...options['node-option'], '--shards-per-store=2', '--accept-unsigned-deploys'];
  Object.assign(load, { types: TYPES, typeOf });

  let isStopped = false;
  let jobs;
  const isRunning = () => !isStopped;
  return {
    schedule: scheduleOf(dice(options.seed)),

    /** Service is owed exactly when it would be without the spares, so the judge is told of no role of theirs. */
    bystanders: spares.map(({ id, region }) => ({ id, region, roles: [] })),

    faults(random) {
      const usual = usualFaults(cluster, load, random, say);
      const inTurn = (...names) => async () => {
        for (const name of random.shuffle(names)) await usual[name]().then(() => sleep(8000));
      };
      return {
        follow: () => placement.follow(random, usual.kill),
        grow: () => placement.grow(random, inTurn('isolate-region', 'kill')),
        shrink: () => placement.shrink(inTurn('stutter', 'backup')),
      };
    },

    start() {
      jobs = [
        new Deployer(cluster, dice(options.seed + 3e6), say).run(first, isRunning),
        askForReleases(load, dice(options.seed + 4e6), isRunning),
        ...REGIONS.map((region, i) => placement.moveShares(region, dice(options.seed + (5 + i) * 1e6), isRunning)),
        ...everyNode.map(node => watchForOrphans(node, client, isRunning)),
      ];
    },

    async stop() {
      isStopped = true;
      await Promise.all(jobs);
    },

    readAll: () => inspect(cluster, load),
  };
}

module.exports = { prepare };
