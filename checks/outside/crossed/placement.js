// All that changes where objects are stored: shares that move, a store that comes and goes, and homes that follow their callers.
const fs = require('fs/promises');
const { sleep, until } = require('../util');
const { REGIONS } = require('../cluster');
const { series } = require('../load');

class Placement {
  #cluster;
  #load;
  #say;
  #spares;
  #joined;
  #levelling; // The region in which only the coordinator moves shares just now.
  #batch = 0;

  constructor(cluster, load, spares, say) {
    this.#cluster = cluster;
    this.#load = load;
    this.#spares = spares;
    this.#say = say;
  }

  #ask(method, path, about) {
    return this.#cluster.client.request(this.#load.dice.pick(this.#cluster.edges), method, `/v1/admin/${path}`, { about });
  }

  async #shardsOf(region) {
    await sleep(500);
    const { body } = await this.#ask('GET', 'status');
    if (!body?.live) return undefined;
    return body.groups.filter(({ kind, home }) => kind === 'shard' && home === region).map(({ id, shares }) => ({ id, ...shares }));
  }

  /** Gives the region's shards once they pass the test, or else as they were last seen. */
  async #awaitShards(region, test) {
    let last = [];
    await until(180, async () => (last = await this.#shardsOf(region) ?? last).length && test(last));
    return last;
  }

  /** Keeps moving an eighth of the names from the region's fullest shard to another. */
  async moveShares(region, random, isRunning) {
    while (isRunning()) {
      const [from, ...others] = (await this.#shardsOf(region) ?? []).sort((a, b) => b.percent - a.percent);
      if (!others.length || this.#levelling === region) continue;
      const first = 128 * random.below(8);
      const path = `shards/${from.id}/transfer?to=${random.pick(others).id}&shares=${first}-${first + 127}`;
      await until(30, async () => !isRunning() || [200, 404, 409].includes((await this.#ask('POST', path, { admin: 'transfer', path })).status));
      await sleep(random.between(0, 8000));
    }
  }

  /** A store and host joins a region, and `faults` happen while it takes its part. */
  async grow(random, faults) {
    const spare = this.#joined = random.pick(this.#spares.filter(node => !node.child));
    const region = this.#levelling = spare.region;
    const before = await this.#awaitShards(region, () => true);
    const isNew = shard => !before.some(({ id }) => id === shard.id);
    this.#say(`${spare.id} joins`);
    this.#cluster.nodes.push(spare);
    await spare.start();
    await this.#awaitShards(region, shards => shards.some(isNew));
    await faults();
    const after = await this.#awaitShards(region, shards => shards.filter(isNew).every(({ percent }) => percent >= 10));
    this.#cluster.client.record('mark', { what: 'grown', region, before, after });
    this.#levelling = undefined;
  }

  /** The node that has joined is drained and removed, and `faults` happen while its region's shards retire. */
  async shrink(faults) {
    const { nodes, client, edges } = this.#cluster;
    const spare = this.#joined;
    const region = this.#levelling = spare.region;
    this.#say(`drain ${spare.id}`);
    await until(60, async () => (await this.#ask('POST', `nodes/${spare.id}/drain`)).status === 200);
    await sleep(6000);
    await faults();
    const drain = await this.#cluster.commandAt([edges[0]], 'drain', spare.id);
    const after = await this.#awaitShards(region, shards => shards.length === 2);
    this.#say(`remove ${spare.id}`);
    spare.told = 'removed';
    const isRemoved = await until(60, async () => (await this.#ask('DELETE', `nodes/${spare.id}`)).status === 200);
    client.record('mark', { what: 'shrunk', region, after, drain, isRemoved });
    await until(10, () => !spare.alive);
    await spare.kill();
    await fs.rm(spare.data, { recursive: true });
    nodes.splice(nodes.indexOf(spare), 1);
    this.#levelling = undefined;
  }

  /**
   * Objects are created in one region and called from another, and now and then pay a callee. The first four have asked for their home,
   * and the next four must follow. The calls to the others begin one after another, so that some of those are moving when `fault` begins.
   */
  async follow(random, fault) {
    const load = this.#load;
    const [home, far] = random.shuffle(REGIONS);
    const [near, distant] = [home, far].map(region => this.#cluster.one('edge', region));
    const names = series(`follower${this.#batch++}`, 24);
    const homesOf = list => Promise.all(list.map(name => until(30, async () => (await this.#ask('GET', `objects/${load.pathOf(name)}`)).body?.home)));
    const [asked, free] = [names.slice(0, 4), names.slice(4, 8)];
    await Promise.all(names.map(name => load.attempt(load.operation(name, 'put', {}, asked.includes(name) ? { home } : {}), near)));
    const created = await homesOf(free);
    let isOver = false;
    const callers = names.map(async (name, i) => {
      await sleep(500 * Math.max(0, i - 7));
      while (!isOver) {
        const op = load.dice.chance(0.2) ? load.operation(name, 'call', { to: load.dice.pick(load.callees) }) : load.operation(name, 'put');
        await Promise.all([load.attempt(op, distant), sleep(200)]);
      }
    });
    await until(120, async () => (await sleep(400).then(() => homesOf(free))).every(region => region === far));
    this.#cluster.client.record('mark', { what: 'followed', home, far, created, free: await homesOf(free), asked: await homesOf(asked) });
    await fault();
    isOver = true;
    await Promise.all(callers);
  }
}

module.exports = { Placement };
