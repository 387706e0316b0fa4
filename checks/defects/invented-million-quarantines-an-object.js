// Happens: an alarm pairs up as many players as a call returns, which is 50. A rehearsal gives it a million, the list fills the heap, and the object can be quarantined for that.
// Should: no object is quarantined for a result that no callee has given. (With --control all callees are ready from the start. TREE names another build.)
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');
const fs = require('fs');

const ROUNDS = 6, AT_ONCE = 4;

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { a, b, c } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Diner.java', tree)] });
  const get = (name, what) => must(read(b, `diner/${name}/${what}`)), call = (name, method, args) => must(write(b, `diner/${name}/${method}`, args));
  const nodes = [a, b, c];
  for (let round = 0; round < ROUNDS; round++) {
    const began = Date.now();
    await Promise.all(Array.from({ length: AT_ONCE }, async (_, i) => {
      const name = `league-${round}-${i}`;
      for (const it of ['a', 'c']) await call(`${name}-${it}`, 'suffer', { what: control ? '' : 'rejects' });
      await call(name, 'begin', { way: 'pairs' });
      await until(30, () => get(`${name}-b`, 'count'), 'a first attempt');
      for (const it of ['c', 'a']) await call(`${name}-${it}`, 'suffer', { what: '' });
      await until(30, async () => {
        const answer = await read(b, `diner/${name}/count`);
        const line = nodes.flatMap(it => fs.readFileSync(`${it.data}.log`, 'utf8').split('\n')).find(it => /is quarantined/.test(it));
        if (line && answer.status !== 200) defect(`${name} answers ${JSON.stringify(answer).slice(0, 300)}. The log says: ${line}`);
        return get(name, 'count').catch(() => 0);
      }, 'the alarm');
    }));
    say(`round ${round} took ${Date.now() - began} ms`);
  }
  if (nodes.some(it => !it.alive)) defect('a node has ended');
  return 'no object was quarantined';
});
