// Calls between objects through an upgrade: those that go on all the time, and turns that the old build has left half done.
const { defect, say, sleep, until, request, write, read, must, newKey, show } = require('../defects/lib');

const countOf = (node, name) => must(read(node, `debtor/${name}/count`));

/** A first write gives an object its home, in the region of the node that takes it. This one is rejected, and so changes nothing. */
const settleAt = (node, name) => write(node, `debtor/${name}/refuse`, { debt: { root: '', gate: '', rejects: false, byClock: false } });

const begin = ({ node, name, debt, key }, seconds) => write(node, `debtor/${name}/begin`, { debt }, { key, seconds });

const paymentsOf = async ({ node, name }) => await countOf(node, `${name}-bank0`) + await countOf(node, `${name}-bank1`);

async function requirePaidOnce(turn) {
  const answer = await begin(turn, 30);
  if (answer.status !== 200) defect(`the retry of ${turn.name} got ${show(answer)}: ${answer.body?.detail}`);
  const times = await until(100, async () => await countOf(turn.node, turn.name) || sleep(500)), payments = await paymentsOf(turn);
  if (times !== 1 || payments !== 1) defect(`${turn.name} took effect ${times ?? 0} times, and paid ${payments} times`);
}

/** Keeps an object in each region calling one in each other region. */
class Relays {
  /** Which build has called which, as in "old to new". */
  directions = new Set();

  static async create(cluster) {
    const edges = cluster.nodes.slice(0, 3), pairs = edges.flatMap(from => edges.filter(to => to !== from).map(to => ({ from, to, name: `${from.id}-to-${to.id}`, sent: 0 })));
    await Promise.all(pairs.flatMap(({ from, to, name }) => [settleAt(from, name), settleAt(to, `${name}-callee`)]));
    return Object.assign(new Relays(), { cluster, pairs });
  }

  /** Keeps each caller moving between the regions. A move may be refused, or cut short. */
  async move(isOver) {
    for (let turn = 0; !isOver(); turn++) {
      const { name } = this.pairs[turn % this.pairs.length], home = 'abc'[Math.floor(turn / this.pairs.length) % 3];
      await request(this.cluster.nodes[turn % 3], 'POST', `/v1/admin/objects/debtor/${name}/move`, { body: JSON.stringify({ home }), timeout: 2000 });
      await sleep(200);
    }
  }

  run(isOver) {
    return Promise.all(this.pairs.map(async pair => {
      for (; !isOver(); await sleep(50)) await this.#relay(pair, pair.sent++ % 4 ? newKey() : `opaque-${pair.sent}`);
    }));
  }

  async #relay({ name, sent }, key) {
    for (let turn = sent; ; turn++) {
      const answer = await write(this.cluster.nodes[turn % 3], `debtor/${name}/relay`, { to: `${name}-callee` }, { key, seconds: 1 });
      const paid = await read(this.cluster.nodes[turn % 3], `debtor/${name}-callee/count`, { seconds: 1 });
      if (paid.status === 200 && paid.body > sent) defect(`${name} was called ${sent} times, and its callee counts ${paid.body}`);
      if (answer.status === 200) return this.directions.add(answer.body);
      if (answer.status && !answer.body?.retryable) defect(`a call of ${name} got ${answer.text}`);
    }
  }

  async judge() {
    for (const { from, name, sent } of this.pairs) {
      const counts = [await countOf(from, name), await countOf(from, `${name}-callee`)];
      if (counts.some(count => count !== sent)) defect(`${name} was called ${sent} times, and it and its callee count ${counts}`);
    }
    say(`${this.pairs.reduce((sum, { sent }) => sum + sent, 0)} calls were each applied once, from ${[...this.directions].sort().join(', ')}`);
  }
}

/** Turns of every kind that have paid on the old build, and cannot finish until their gate opens. */
class HalfDoneTurns {
  /** `keepsClock` says that the old build saves a turn's readings of the clock, so that a turn may choose its callee by them. */
  static async create(cluster, gates, keepsClock, rejecting = ['alarm', 'undelivered', 'effect']) {
    const kinds = [...['client', 'message', 'alarm', 'undelivered', 'effect'].map(root => ({ root, rejects: false })),
      ...rejecting.map(root => ({ root, rejects: true }))];
    const turns = gates.flatMap(gate => kinds.flatMap(kind => [...new Set([false, keepsClock])].map(byClock => ({ ...kind, gate, byClock }))))
      .map((debt, i) => ({ debt, name: Object.values(debt).join('-'), key: i % 4 ? newKey() : `opaque-${i}`, node: cluster.nodes[i % 3], bankNode: cluster.nodes[(i + 1 + i % 2) % 3] }));
    const halfDone = Object.assign(new HalfDoneTurns(), { cluster, turns });
    await Promise.all(turns.map(async turn => {
      for (const bank of [0, 1]) await settleAt(turn.bankNode, `${turn.name}-bank${bank}`);
      await begin(turn, turn.debt.root === 'client' ? 3 : 30);
      await until(30, () => paymentsOf(turn), `${turn.name} to pay`);
    }));
    return halfDone;
  }

  /**
   * Opens a gate. Each turn behind it must take effect once, and must not pay again. One that has failed for long is tried only once a minute.
   * An alarm's pauses double beyond that. So on a busy machine, where a gate stays shut for over two minutes, it may not be due within this wait.
   */
  async finish(gate) {
    await must(write(this.cluster.a, `debtor/${gate}/pay`, { millis: 0 }));
    const turns = this.turns.filter(({ debt }) => debt.gate === gate);
    await Promise.all(turns.map(requirePaidOnce));
    say(`${turns.length} half-done turns have finished behind the gate "${gate}", and each has paid once`);
  }
}

module.exports = { Relays, HalfDoneTurns };
