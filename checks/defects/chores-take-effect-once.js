// Should: alarms, hooks and messages call three objects, which are slow, reject or fail for some seconds, while nodes crash and stop. Each takes effect once, and so does each call.
// (With --control no node is harmed. TREE names another build.)
const { check, defect, control, until, sleep, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.', pick = from => from[Math.floor(Math.random() * from.length)];
  const { a, b, c } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '768m', apps: [await jar('Chore.java', tree)] });
  const get = (name, what) => must(read(b, `chore/${name}/${what}`)), call = (node, name, method, args) => must(write(node, `chore/${name}/${method}`, args, { seconds: 60 }));
  const ways = ['plain', 'set', 'chain', 'nested', 'rethrow', 'collect', 'collectset', 'wrap', 'finally', 'ask', 'askcatch', 'unless'];
  const chores = Array.from({ length: 192 }, (_, i) => {
    const how = ways[i % ways.length], kind = i % 5 === 0 && ['plain', 'set', 'chain', 'nested', 'finally', 'unless'].includes(how) ? 'message' : pick(['alarm', 'alarm', 'effect', 'undelivered']);
    const troubles = [0, 1, 2].map(() => pick(kind === 'message' ? ['none', 'none', 'slow'] : ['none', 'none', 'none', 'slow', 'rejects', 'fails']));
    return { how, kind, troubles, name: `${how}-${kind}-${troubles.join('.')}-${i}` };
  });
  for (const { name } of chores) await call(pick([a, a, c]), name, 'suffer', { what: '', millis: 0 });
  const faults = control || (async () => {
    await sleep(7000);
    await a.kill();
    await a.start().ready();
    await c.kill('SIGTERM');
    await c.start().ready();
  })();
  await Promise.all(chores.map(async ({ how, kind, troubles, name }, i) => {
    await sleep(i * 50);
    await Promise.all(troubles.map((what, j) => call(b, `${name}-${'abc'[j]}`, 'suffer', { what, millis: what === 'none' ? 0 : 1500 + Math.floor(Math.random() * 4000) })));
    await call(b, name, 'begin', { kind, how });
  }));
  await faults;
  say('all have begun');
  const open = new Set(chores), wrong = [];
  await until(75, async () => {
    for (const chore of open) if (await get(chore.name, 'count')) open.delete(chore);
    return !open.size || void await sleep(2000);
  });
  for (const { name } of chores) {
    const counts = await Promise.all(['', '-a', '-b', '-c'].map(it => get(name + it, 'count')));
    if (counts.some(it => it !== 1)) { wrong.push(name); say(`${name}: ${counts}: ${await get(name, 'lastFailure')}`); }
  }
  if (wrong.length) defect(`${wrong.length} of ${chores.length} did not take effect once`);
  return `all ${chores.length} took effect once`;
});
