// Calls between objects through an upgrade: those between old and new hosts, and turns that the old build has left half done.
const { defect, say, sleep, until, request, write, read, must, newKey, show } = require('../defects/lib');

const REFUSAL = "calls of other objects' writing methods wait until the cluster's upgrade from format 1 is finished. See ./tenure status";

const countOf = (node, name) => must(read(node, `debtor/${name}/count`));

/** A first write gives an object its home, in the region of the node that takes it. This one is rejected, and so changes nothing. */
const settleAt = (node, name) => write(node, `debtor/${name}/refuse`, { debt: { root: '', gate: '', rejects: false, byClock: false } });

const begin = ({ node, name, debt, key }, seconds) => write(node, `debtor/${name}/begin`, { debt }, { key, seconds });

const paymentsOf = async ({ node, name }) => await countOf(node, `${name}-bank0`) + await countOf(node, `${name}-bank1`);

/** A busy machine may give other retryable answers first. */
async function requireRefusal({ node, name, debt, key }) {
  const options = { body: JSON.stringify({ debt }), headers: { 'Content-Type': 'application/json', 'Idempotency-Key': key } };
  let answer;
  const isRefused = await until(20, async () => {
    answer = await request(node, 'POST', `/v1/objects/debtor/${name}/begin`, options);
    // Only a failover may come between, and that gives a retryable error or no answer.
    if (answer.status && !answer.body?.retryable) defect(`at format 1, a calling turn got ${show(answer)} from ${node.id}`);
    return answer.status === 429 && answer.body.detail === REFUSAL && answer.body.applied === 'no' && answer.body.retryable;
  });
  if (!isRefused) defect(`at format 1, a calling turn got ${answer.status} ${answer.text} from ${node.id}`);
}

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
    const pairs = cluster.nodes.flatMap(from => cluster.nodes.filter(to => to !== from).map(to => ({ from, to, name: `${from.id}-to-${to.id}`, sent: 0 })));
    await Promise.all(pairs.flatMap(({ from, to, name }) => [settleAt(from, name), settleAt(to, `${name}-callee`)]));
    return Object.assign(new Relays(), { cluster, pairs });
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

/** Turns of every kind that begin on a new host while the format is 1. They must wait, and then pay once. */
class WaitingTurns {
  /** Node a runs this build, and the others run 0af4bc01. The gate is open. */
  static async create(cluster, gate) {
    const turns = ['client', 'message', 'alarm', 'undelivered', 'effect']
      .map(root => ({ debt: { root, gate, rejects: false, byClock: true }, name: `waiting-${root}`, key: newKey(), node: cluster.a }));
    await Promise.all(turns.map(async turn => {
      await settleAt(cluster.a, turn.name);
      await until(10, async () => (await cluster.admin('GET', `objects/debtor/${turn.name}`)).body?.owner === 'a', `a to own ${turn.name}`);
      if (turn.debt.root !== 'client') return must(begin(turn, 30));
      for (const node of cluster.nodes) await requireRefusal({ ...turn, node });
    }));
    for (const turn of turns) if (await countOf(turn.node, turn.name) || await paymentsOf(turn)) defect(`${turn.name} did not wait for the upgrade`);
    say('a client got the refusal from every edge, and an alarm, a message and two hooks wait');
    return Object.assign(new WaitingTurns(), { turns });
  }

  async finish() {
    await Promise.all(this.turns.map(requirePaidOnce));
    say('the turns that waited have each paid once');
  }
}

/** Turns of every kind that have paid on the old build, and cannot finish until their gate opens. */
class HalfDoneTurns {
  /** `keepsClock` says that the old build saves a turn's readings of the clock, so that a turn may choose its callee by them. */
  static async create(cluster, gates, keepsClock) {
    const kinds = [...['client', 'message', 'alarm', 'undelivered', 'effect'].map(root => ({ root, rejects: false })),
      ...['alarm', 'undelivered', 'effect'].map(root => ({ root, rejects: true }))];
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

module.exports = { Relays, WaitingTurns, HalfDoneTurns };
