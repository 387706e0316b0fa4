// Promise 84: reads of a busy object are answered from its last saved state. A Ledger has a plain field, so the usual load never gets such a read.
const { now } = require('../util'), { highestBefore } = require('../history'), { series } = require('../load');

let batch = 0;

module.exports = ({ cluster, load, dice, usual, expect, attempt, call, during, show, seconds }) => ({
  /** Each region has a tape with four writers and four readers. One append in twenty is refused after it has written. */
  async 'reads-beside-writes'() {
    const tapes = series(`tape/busy${batch++}`, cluster.edges.length).map(path => ({ path, seen: [] }));
    await Promise.all(tapes.map(({ path }, i) => attempt(cluster.edges[i], `${path}/append`, { id: 'first' })));
    const faults = async () => {
      for (const name of dice.shuffle(['kill', 'stutter', 'isolate-region', 'half-isolate'])) { await seconds(8); await usual[name](); }
    };
    let count = 0;
    await during(faults(), 8 * tapes.length, async i => {
      const { path, seen } = tapes[i >> 3], writes = i % 2 === 0, id = `e${count++}${load.dice.chance(0.05) ? '!' : ''}`, t0 = now();
      const { status, body } = await (writes ? call(`${path}/append`, { id }) : call(`${path}/last`));
      if (status === 200) seen.push({ t0, t: now(), writes, ...writes ? { number: body, id } : body });
      await seconds(0.01);
    });
    for (const { path, seen } of tapes) {
      const entries = ['', ...(await call(`${path}/all`)).body], highest = highestBefore(seen.map(({ t, number }) => [t, number]), 0);
      for (const answer of seen) {
        const { t0, writes, number, id } = answer;
        expect(84, entries[number] === id && !id.endsWith('!') && number >= highest(t0) + writes,
          `${path} gave ${show(answer)} after ${highest(t0)} had been seen, and that entry is ${entries[number]}`);
      }
    }
  },
});
