// An archive that goes on through an upgrade. Its moments must come back, whichever release has written them.
const fs = require('fs');
const { defect, tmp, say, write, read, must } = require('../defects/lib');
const { ARCHIVE, tenure, moment, exportOf, at } = require('../defects/lib/history');
const { restore } = require('../defects/lib/backups');

const COUNTERS = Array.from({ length: 12 }, (_, i) => `counter/dated-${i}`);

async function requireSuccess(...args) {
  const { status, output } = await tenure(...args);
  if (status !== 0) defect(`${args.join(' ')} failed: ${output}`);
  return output;
}

class Moments {
  times = [];

  constructor(cluster) {
    this.edges = cluster.nodes.slice(0, 3);
    this.id = cluster.id;
  }

  /** Each counter has the number of the moment. */
  async note() {
    await Promise.all(COUNTERS.map((name, i) => must(write(this.edges[i % 3], `${name}/add`, { by: 1 }))));
    this.times.push(await moment());
  }

  async #requireAllAt(index) {
    for (const name of COUNTERS) {
      const value = await must(read(this.edges[0], `${name}/get`));
      if (value !== index + 1) defect(`${name} had ${index + 1} at ${this.times[index]}, and is restored with ${value}`);
    }
  }

  /** Sets the counters back, and undoes that. */
  async requireRestorable(index) {
    const list = `${tmp}/dated`;
    fs.writeFileSync(list, COUNTERS.join('\n'));
    const back = time => requireSuccess('restore', ARCHIVE, `--at=${time}`, '--objects-from', list, at(this.edges[0]));
    const output = await back(this.times[index]);
    await this.#requireAllAt(index);
    await back(/To undo this, restore --at (\S+)/.exec(output)?.[1] ?? defect(`no moment undoes the restore: ${output}`));
    await this.#requireAllAt(this.times.length - 1);
  }

  async judge() {
    const listed = await requireSuccess('restore', ARCHIVE, '--verify-only');
    if (listed.match(/every moment from/g)?.length !== 1) defect(`the archive has a gap: ${listed}`);
    for (const index of this.times.keys()) await this.requireRestorable(index);

    const followed = await exportOf(ARCHIVE, `--at=${this.times[0]}`), refusal = await followed.catchUp(this.edges[1]);
    if (refusal) defect(`the feed from before the upgrade ends with ${refusal.text}`);
    const latest = await exportOf(ARCHIVE);
    const differences = followed.differences(latest);
    if (differences.length) defect(`an export from before the upgrade and the feed do not add up to the present: ${differences[0]}`);
    say(`${this.times.length} moments come back, and the feed spans the upgrade`);
  }

  /** Destroys the cluster. */
  async requireWholeClusterAt(index, cluster) {
    await restore(cluster, ARCHIVE, `--at=${this.times[index]}`, `--of-cluster=${this.id}`).catch(error => defect(`a moment fills no cluster: ${error.message}`));
    await this.#requireAllAt(index);
  }
}

module.exports = { ARCHIVE, Moments };
