// Happens: as drain-never-ends-beside-a-periodic-job, but the drained host has 16 objects with 200 writes a second each. Every move resets the pace, so they go one by one, for minutes.
// Should: the drain ends in about half a minute. (With --control there is no periodic job.)
const path = require('path');
const { check, defect, control, say, sleep, until, together, Cluster, THREE_NODES, jar, write, must } = require(path.resolve('checks/defects/lib'));
const { Writers } = require(path.resolve('checks/defects/lib/outage'));
const { BUSY = 16, RATE = 200, TREE = '.' } = process.env;

check(async () => {
  const apps = [await jar(path.resolve('checks/defects/hosts/types/Reporter.java'))];
  const cluster = await Cluster.start({ ...THREE_NODES, a2: 'host' }, { tree: TREE, flags: ['--warm-up=false'], apps }), { a } = cluster;
  const owner = async name => (await must(cluster.admin('GET', `objects/${name}`))).owner;
  let n = 0;
  const objectOn = host => until(90, async () => {
    const name = `reporter/o${n++}`;
    await must(write(a, `${name}/add`));
    return await owner(name) === host && name;
  }, `an object on ${host}`);
  await sleep(12000);
  const busy = await together(BUSY, () => objectOn('a2')), job = await objectOn('a'), left = new Set(busy);
  Writers.load(a, BUSY * RATE, 1500, i => `${busy[i % BUSY]}/add`, '{}');
  if (!control) setInterval(() => together(5, () => write(a, `${job}/report`, { millis: 150 })), 7000);
  await sleep(12000);
  for (const name of busy) if (await owner(name) !== 'a2') throw new Error('the objects have moved');
  await must(cluster.admin('POST', 'nodes/a2/drain'));
  say('the drain begins');
  const began = Date.now();
  await until(90, async () => {
    for (const name of left) if (await owner(name) !== 'a2' && left.delete(name)) say(`${name} has gone`);
    await sleep(500);
    return !left.size;
  });
  if (left.size) defect(`90 s after the drain began, a2 still owns ${left.size} of ${BUSY} busy objects`);
  return `all were handed over after ${Math.round((Date.now() - began) / 1000)} s`;
});
