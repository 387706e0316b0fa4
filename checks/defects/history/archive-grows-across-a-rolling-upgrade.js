// Happens: nothing known. a618a64b (BASE_TREE) keeps an archive and erases a name, which is then written again. The nodes are upgraded one by one.
// Should: the archive has one stretch, every moment of it is right, and erasures work before, during and after the upgrade.
const { spawn } = require('child_process'), { once } = require('events'), fs = require('fs'), path = require('path');
const { check, defect, children, until, Cluster, THREE_NODES, request, write, must } = require('../lib');
const { ARCHIVE, FLAGS, mustRun, moment, exportOf, at } = require('../lib/history');
const { searchArchive } = require('../change/lib/archive');

const BASE = path.resolve(process.env.BASE_TREE ?? '../base');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { tree: BASE, flags: [...FLAGS, `--archive=${ARCHIVE}`], heap: '512m' }), { a, nodes } = cluster;
  const moments = [], wrong = [], state = {};
  const set = async (node, name, value) => { await must(write(node, `register/${name}/set`, { value })); state[name] = value; };
  async function step(value) {
    for (const node of nodes) await set(node, node.id, value);
    moments.push({ time: await moment(), state: { ...state } });
  }
  const secret = name => must(write(a, `register/${name}/set`, { value: 'ERASED.' }));
  await Promise.all(['ann', 'bob', 'eve'].map(secret));
  await step('first');

  const eraseAsBefore = name => once(children[children.push(spawn(`${BASE}/tenure`, ['erase', name, at(a)], { stdio: 'ignore' })) - 1], 'exit');
  const erasing = eraseAsBefore('register/ann');
  await until(30, async () => !(await request(a, 'GET', '/v1/admin/objects/register/ann/state')).text.includes('ERASED'), 'the deletion');
  await set(a, 'ann', 'later life');
  await step('while erasing');
  await erasing;

  for (const node of nodes) {
    await node.kill('SIGTERM');
    await node.start({ tree: '.' }).ready();
    await step(`after ${node.id}`);
    if (node === nodes[1]) await eraseAsBefore('register/bob');
  }
  await until(60, () => nodes.every(node => fs.readFileSync(`${node.data}.log`, 'utf8').includes('now has format 6')), 'the new format');
  await mustRun('erase', 'register/eve', 'register/bob', at(a));
  await step('last');

  for (const { time, state } of moments) {
    const copy = await exportOf(ARCHIVE, `--at=${time}`);
    for (const [name, value] of Object.entries(state)) if (!copy.textOf(`register/${name}`).includes(value)) wrong.push(`at ${time} ${name} is ${copy.textOf(`register/${name}`)}, and not ${value}`);
  }
  const { output } = await mustRun('restore', ARCHIVE, '--verify-only');
  if (output.match(/every moment from/g).length !== 1) wrong.push(output);
  if (searchArchive(/ERASED\./g, ARCHIVE).size) wrong.push('the archive has erased text');
  for (const node of nodes) if (/does not fit this node's map/.test(fs.readFileSync(`${node.data}.log`, 'utf8'))) wrong.push(`${node.id} had to fetch the whole map`);
  if (wrong.length) defect(wrong.join('; '));
  return `all ${moments.length} moments are right`;
}, 500);
