// Happens: a module has an unref'd interval, whose callback sets a short timer, as a logger that batches does. Whichever turn is running then fails for good with 500, "has left a timer running", although it has set none.
// Should: only a turn that leaves a timer fails. With --control, the callback sets no timer. This needs the package registry.
const { check, defect, control, sleep, Cluster, THREE_NODES, SMALL, write, show, build } = require('./lib');

check(async () => {
  const prelude = `setInterval(() => { ${control ? '' : 'setTimeout(() => {}, 20);'} }, 1000).unref();`;
  const { a } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [await build('neighbours.ts', { edit: text => text.replace('// PRELUDE', prelude) })] }), failures = [];
  for (let i = 0; i < 60; i++) {
    await sleep(100);
    const answer = await write(a, 'tally/one/add');
    if (answer.status !== 200) failures.push(`${show(answer)}: ${answer.body?.detail}`);
  }
  if (failures.length) defect(`${failures.length} of 60 calls failed, such as with ${failures[0].slice(0, 160)}`);
  return 'all calls were applied';
});
