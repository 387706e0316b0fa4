// Happens: a host is drained. On the other host, one object gets five calls of 150 ms every 7 s.
// An object with 300 writes a second is never handed over, though both hosts are nearly idle.
// Should: the drain ends in about half a minute. (With --control there is no such job.)
const path = require('path');
const { check, defect, control, sleep, until, together, Cluster, THREE_NODES, jar, write, must } = require('../lib');

check(async () => {
  const apps = [await jar(path.join(__dirname, 'types/Reporter.java'))];
  const cluster = await Cluster.start({ ...THREE_NODES, a2: 'host' }, { flags: ['--warm-up=false'], apps }), { a } = cluster;
  const owner = async name => (await must(cluster.admin('GET', `objects/${name}`))).owner;
  let n = 0;
  const objectOn = host => until(90, async () => {
    const name = `reporter/o${n++}`;
    await must(write(a, `${name}/add`));
    return await owner(name) === host && name;
  }, `an object on ${host}`);
  await sleep(15000);
  const busy = await objectOn('a2'), job = await objectOn('a');
  setInterval(() => together(6, () => write(a, `${busy}/add`)), 20);
  if (!control) setInterval(() => together(5, () => write(a, `${job}/report`, { millis: 150 })), 7000);
  await sleep(15000);
  if (await owner(busy) !== 'a2' || await owner(job) !== 'a') throw new Error('the objects have moved');
  await must(cluster.admin('POST', 'nodes/a2/drain'));
  const began = Date.now(), moved = await until(100, async () => await owner(busy) !== 'a2');
  const state = JSON.stringify((await must(cluster.admin('GET', 'status'))).nodes.find(node => node.id === 'a2'));
  if (!moved) defect(`100 s after the drain began, a2 still owns ${busy}: ${state}`);
  return `the object was handed over after ${Math.round((Date.now() - began) / 1000)} s`;
});
