// Happens: under a steady load, a deploy removes an argument from a message, in sender and receiver at once. It exits with 0. One message under way then fits no code, and holds up all later ones of its sender, by the manual for a day.
// Should: removing a member is allowed, and waiting messages pass from old code to new. So all arrive, or the deploy is refused. (With --control the argument stays.) This needs the package registry.
const { check, defect, control, say, sleep, until, together, Cluster, THREE_NODES, DEPLOYABLE, must, write, read, build, withoutRemoved, deploy } = require('./lib/sources');

check(async () => {
  const first = await build('tally.ts'), next = await build('tally.ts', { edit: control ? text => text.replace('"sold"', '"gone"') : withoutRemoved });
  const { a, nodes } = await Cluster.start(THREE_NODES, { apps: [first], ...DEPLOYABLE });
  let sold = 0, isOver = false;
  const load = together(12, async i => { for (; !isOver; await sleep(20)) { await must(write(nodes[i % 3], `shop/${i}/sell`)); sold++; } });
  await until(30, async () => await must(read(a, 'tally/all/total')) > 100, 'messages to flow');
  const { status, output } = await deploy(a, next);
  say(`the deploy exits with ${status}: ${output}`);
  if (status && /would not be certain/.test(output)) return 'the deploy was refused';
  if (status) throw new Error(output);
  await sleep(10000);
  isOver = true;
  await load;
  let total;
  if (!await until(90, async () => (total = await must(read(a, 'tally/all/total'))) === sold)) defect(`90 s after the last sale, ${sold - total} of ${sold} messages have not arrived`);
  return `all ${sold} messages have arrived`;
});
