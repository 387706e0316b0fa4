// An operator who deploys, rolls out and rolls back for the whole run, whatever else is going on.
const { sleep } = require('../util');
const { buildRelease } = require('./releases');

const MOST_ATTEMPTS = 5;

/** What can happen to a new release. A number gives it to that percentage of the names. */
const PLANS = [[100], [100, 'rollback'], [30, 70, 100], [50, 'rollback'], ['refused']];

class Deployer {
  #cluster;
  #random;
  #say;

  constructor(cluster, random, say) {
    this.#cluster = cluster;
    this.#random = random;
    this.#say = say;
  }

  async run(current, isRunning) {
    const plans = this.#random.shuffle(PLANS);
    let building = buildRelease(this.#cluster, current.number + 1);
    for (let number = current.number + 1; isRunning(); number++) {
      const next = await building;
      building = buildRelease(this.#cluster, number + 1);
      const plan = plans[number % plans.length];
      for (const step of plan) {
        if (!isRunning() || !await this.#take(step, current, next)) return;
        await sleep(this.#random.between(2000, 10000));
      }
      if (plan.at(-1) === 100) current = next;
    }
  }

  /** Says whether the step was completed. */
  async #take(step, current, next) {
    if (step === 'refused') {
      await this.#command({ release: next.number, mustBeRefused: true }, next.files[0]); // The jar alone lacks two types that have objects.
      return true;
    }
    if (step !== 'rollback') return this.#deploy(next, step);
    // A rollback that has failed may not be repeated, so its release is then deployed instead.
    return await this.#command({ release: current.number, percent: 100, isRollback: true }, '--rollback') || this.#deploy(current, 100);
  }

  async #deploy({ number, files }, percent) {
    for (let attempt = 1; attempt <= MOST_ATTEMPTS; attempt++) {
      if (await this.#command({ release: number, percent, isLastAttempt: attempt === MOST_ATTEMPTS }, ...files, '--percent', percent)) return true;
      await sleep(5000);
    }
    return false;
  }

  async #command(about, ...args) {
    const { client, edges } = this.#cluster;
    const running = edges.filter(edge => edge.alive);
    const edge = this.#random.pick(running.length ? running : edges);
    client.record('deploy', { what: 'begins', ...about });
    const { code, output } = await this.#cluster.commandAt([edge], 'deploy', ...args, '--timeout', '60s');
    client.record('deploy', { what: 'ends', ...about, edge: edge.id, code, output });
    this.#say(`  deploy ${JSON.stringify({ ...about, isLastAttempt: undefined })} at ${edge.id} exits with ${code}`);
    return code === 0;
  }
}

module.exports = { Deployer };
