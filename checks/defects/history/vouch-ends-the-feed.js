// Happens: nothing known. Two stores come back with old disks and are vouched for, so the archive has writes that the cluster has given up.
// Should: the feed stops and does not mix the two histories, the present is exported as it is, and the lost state comes back only with --forget-keys.
const fs = require('fs');
const { check, defect, until, THREE_NODES, Cluster, write, read, must } = require('../lib');
const { ARCHIVE, FLAGS, tenure, moment, tryExport, exportOf, at } = require('../lib/history');

check(async () => {
  const { a, b, c, nodes } = await Cluster.start(THREE_NODES, { flags: [...FLAGS, `--archive=${ARCHIVE}`], heap: '512m' }), wrong = [];
  const add = by => write(a, 'counter/x/add', { by }), value = () => must(read(a, 'counter/x/get')), killAll = () => Promise.all(nodes.map(node => node.kill()));
  await must(add(1));
  const early = await exportOf(ARCHIVE);
  await killAll();
  for (const node of [a, b]) fs.cpSync(node.data, `${node.data}.old`, { recursive: true });
  await Promise.all(nodes.map(node => node.start().ready()));
  for (let i = 0; i < 3; i++) await must(add(10));
  const lost = await moment(), late = await exportOf(ARCHIVE);
  await killAll();
  for (const node of [a, b]) { node.wipe(); fs.renameSync(`${node.data}.old`, node.data); node.start(); }
  await until(120, async () => { for (const node of [a, b]) await node.vouch(); return (await read(a, 'counter/x/get', { seconds: 3 })).status === 200; }, 'the vouch');
  for (let i = 0; i < 5; i++) await must(add(100));

  const now = await until(60, async () => { const { copy } = await tryExport(ARCHIVE); return copy?.textOf('counter/x').includes('501') && copy; });
  if (!now) wrong.push(`no export has the present ${await value()}`);
  for (const copy of [early, late]) if ((await copy.catchUp(a))?.status !== 409) wrong.push(`the feed goes on to ${copy.textOf('counter/x')}`);
  await tenure('restore', ARCHIVE, `--at=${lost}`, '--object=counter/x', at(a));
  if (await value() !== 501) wrong.push('the lost state comes back without --forget-keys');
  await tenure('restore', ARCHIVE, `--at=${lost}`, '--type=counter', '--forget-keys', at(a));
  if (await value() !== 31) wrong.push(`with --forget-keys, the counter is ${await value()}`);
  if (now) wrong.push(...[(await now.catchUp(a))?.text ?? []].flat(), ...now.differences(await exportOf(ARCHIVE)));
  if ((await tenure('restore', ARCHIVE, '--verify-only')).status !== 0) wrong.push('the archive counts as damaged');
  if (wrong.length) defect(wrong.join('; '));
  return `the two histories were kept apart, with ${c.id} gone`;
}, 330);
