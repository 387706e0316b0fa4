// Happens: a kept instance's constructor loads WebAssembly, and then sets an interval. After a restart, every call of a plain read-only method gets 500, "may not leave a timer", until somebody writes.
// Should: the read succeeds, as it does if the constructor sets the interval at once (--control). This needs the package registry.
const { check, defect, control, sleep, Cluster, THREE_NODES, SMALL, write, read, must, build, show } = require('./lib');

check(async () => {
  const edit = text => control ? text.replace(/.*\/\/LATE/, 'void WebAssembly.instantiate(EMPTY_MODULE); setInterval(() => this.#ticks++, 1000);') : text;
  const { a, nodes } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [await build('engines.ts', { edit })] });
  await must(write(a, 'engine/e/play'));
  await Promise.all(nodes.map(node => node.kill()));
  await Promise.all(nodes.map(node => node.start().ready()));
  const answers = [];
  for (let i = 0; i < 10; i++, await sleep(300)) answers.push(await read(a, 'engine/e/score'));
  const failed = answers.filter(it => it.body !== 1);
  if (failed.length) defect(`${failed.length} of 10 reads get ${show(failed[0])}: ${failed[0].body?.detail}`);
  return 'all reads succeed';
});
