// Happens: nothing so far. Short turns mix size() with writes, clears, deletions, calls and rollbacks, mostly in objects that have no state.
// Should: every size matches a model, and asking for one never changes whether the object is listed.
const { check, defect, together, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

const below = n => Math.floor(Math.random() * n), pick = list => list[below(list.length)];

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1', '--idle-release', '2s'], apps: [await jar('Tally.java')] }), end = Date.now() + 30000;
  let turns = 0, names = 0;
  await together(12, async () => {
    while (Date.now() < end) {
      const name = `n${names++}-`, sets = [new Set(), new Set()], history = [];
      let isListed = false; // Undefined after a removal or a clear in an object without state, of which the documents say nothing.
      for (let left = 5; left > 0; left--, turns++) {
        const fails = !below(8), steps = Array.from({ length: 1 + below(5) }, () => `${pick(['size', 'size', 'size', 'size', 'put', 'put', 'remove', 'clear', 'set', 'delete', 'delete', 'call'])} ${below(2)} ${pick(['a', 'b'])}`);
        const answer = await write(pick(cluster.nodes), `tally/${name}/run`, { steps, fails }), wanted = [];
        history.push(fails ? `(${steps})` : steps);
        if (answer.status !== (fails ? 409 : 200)) throw new Error(`a turn got ${answer.text}`);
        for (const [op, field, key] of fails ? [] : steps.map(it => it.split(' '))) {
          if (op === 'size') wanted.push(sets[field].size);
          if (op === 'put') sets[field].add(key);
          if (op === 'remove') sets[field].delete(key);
          if (op === 'clear') sets[field].clear();
          if (op === 'delete') sets.forEach(it => it.clear());
          isListed = { put: true, set: true, delete: false }[op] ?? (['remove', 'clear'].includes(op) ? isListed || undefined : isListed);
        }
        const sizes = await must(read(pick(cluster.nodes), `tally/${name}/sizes`)), listed = (await must(cluster.admin('GET', `objects/tally?prefix=${name}`))).names.length > 0;
        if (!fails && `${answer.body}` !== `${wanted}`) defect(`${history.join(' | ')} gave ${answer.body}, not ${wanted}`);
        if (`${sizes}` !== `${sets.map(it => it.size)}`) defect(`after ${history.join(' | ')} the sizes are ${sizes}`);
        if (listed !== (isListed ??= listed)) defect(`after ${history.join(' | ')} it is ${listed ? '' : 'not '}listed`);
      }
    }
  });
  return `${turns} turns on ${names} objects matched the model`;
});
