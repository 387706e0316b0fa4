// Happens: nothing known. The bucket hangs until a shard drops changes, an object moves into that shard, and its leader dies. Later the history is pruned. Needs SeaweedFS, named by WEED.
// Should: no write waits, status says so, the feed and restores refuse the gap and change nothing, and the moments on both sides can be had.
const { check, defect, say, sleep, until, THREE_NODES, Cluster, request, write, read, must } = require('../lib');
const { FLAGS, tenure, moment, Copy, tryExport, exportOf, at } = require('../lib/history');
const { startBucket } = require('../lib/bucket');

check(async () => {
  const bucket = await startBucket(), place = [bucket.place, bucket.flag], wrong = [];
  const cluster = await Cluster.start(THREE_NODES, { flags: [...FLAGS, `--archive=${bucket.place}`, bucket.flag, '--archive-waiting-bytes=200000'], heap: '512m' }), { a, b, c } = cluster;
  const homes = { mover: a, stayer: a, full: c, gone: a }, setAll = async value => { for (const name in homes) await must(write(homes[name], `register/${name}/set`, { value })); return moment(); };
  const restore = (time, ...flags) => tenure('restore', ...place, `--at=${time}`, ...flags, at(a)), valueOf = name => must(read(a, `register/${name}/get`));
  const before = await setAll('before'), follower = await exportOf(...place);
  await must(request(a, 'DELETE', '/v1/admin/objects/register/gone'));
  bucket.fault = 'hang';
  for (let i = 0; i < 8; i++) await must(write(c, 'register/full/set', { value: 'x'.repeat(50000) }, { seconds: 3 }));
  for (const name of ['mover', 'gone']) await request(a, 'POST', `/v1/admin/objects/register/${name}/move`, { body: '{"home":"c"}', headers: { 'Content-Type': 'application/json' } });
  homes.newcomer = c;
  const within = await setAll('within');
  await sleep(12000);
  if (!/archive/i.test((await tenure('status', at(a))).output)) wrong.push('status does not speak of the archive');
  await c.kill();
  await sleep(4000);
  await c.start().ready();
  bucket.fault = undefined;
  const back = Date.now();
  await until(90, async () => /gap from/.test((await cluster.admin('GET', 'status')).text), 'the gap to be closed');
  say(`the gap is closed ${Date.now() - back} ms after the bucket came back`);
  const after = await setAll('after');
  await setAll('last');

  const stop = await follower.catchUp(a);
  if (stop?.status !== 409) wrong.push(`the feed does not end at the gap, but ${stop?.text ?? 'goes on'}`);
  if ((await Object.assign(new Copy(), { cursor: within }).catchUp(a))?.status !== 409) wrong.push('a feed begins within the gap');
  for (const flag of ['--object=register/mover', '--object=register/full', '--object=register/newcomer', '--object=register/gone', '--type=register']) {
    if ((await restore(within, flag)).status === 0) wrong.push(`${flag} is restored to a moment in the gap`);
  }
  for (const name in homes) if (await valueOf(name) !== 'last') wrong.push(`${name} has become ${await valueOf(name)}`);
  if ((await tryExport(...place, `--at=${within}`)).copy) wrong.push('a moment in the gap is exported');
  await restore(within, '--object=register/stayer');
  if (await valueOf('stayer') !== 'within') wrong.push('an object of another shard cannot be restored');
  const later = await exportOf(...place, `--at=${after}`);
  for (const [time, value] of [[before, 'before'], [after, 'after']]) {
    await restore(time, '--type=register');
    for (const name in homes) if (await valueOf(name) !== (name === 'newcomer' && time === before ? null : value)) wrong.push(`set back to '${value}', ${name} is ${await valueOf(name)}`);
  }
  wrong.push(...[(await later.catchUp(b))?.text ?? []].flat(), ...later.differences(await exportOf(...place)));
  if ((await tenure('restore', ...place, '--verify-only')).output.match(/It has every moment/g)?.length !== 2) wrong.push('--verify-only does not list two stretches');

  for (const node of cluster.nodes) await node.kill();
  await Promise.all(cluster.nodes.map(node => node.start({ flags: [...cluster.flags, '--archive-keep=20s'] }).ready()));
  const kept = [];
  for (let n = 0; n < 40; n++, await sleep(1000)) kept.push(await setAll(n));
  const { copy, refusal } = await tryExport(...place, `--at=${kept[33]}`);
  if (refusal || !copy.textOf('register/mover').includes('33')) wrong.push(`a moment that is kept gives ${refusal ?? copy.textOf('register/mover')}`);
  if ((await tryExport(...place, `--at=${after}`)).copy) wrong.push('nothing is pruned');
  if ((await later.catchUp(b))?.status !== 409) wrong.push('the feed passes over pruned history');
  const fromStart = await new Copy().catchUp(b);
  if (fromStart) wrong.push(`the feed from its start gets ${fromStart.text}`);
  if (wrong.length) defect(wrong.join('; '));
  return 'the gap and the pruned history were refused, and all other moments were right';
}, 330);
