// Happens: one store's wall clock is an hour slow and is set right, under writes. Its shard then dates all changes an hour late, so a restore loses them and the feed passes over them.
// Should: one wrong clock changes no date. With --ahead the clock jumps a year ahead, and with --leads it is a year ahead while the other nodes restart.
const { check, defect, control, sleep, together, THREE_NODES, write, read, must } = require('../lib');
const { ARCHIVE, FLAGS, tenure, moment, startWithClocks, Copy, at } = require('../lib/history');

const HOUR = 3600_000, YEAR = 365 * 24 * HOUR, has = flag => process.argv.includes(flag);

check(async () => {
  const cluster = await startWithClocks(THREE_NODES, { flags: [...FLAGS, `--archive=${ARCHIVE}`], heap: '512m' }), { a, b, c } = cluster;
  await must(write(c, 'counter/x/add', { by: 1 }));
  let isLoaded = true, n = 0;
  const load = together(4, async () => { while (isLoaded) await must(write(b, 'counter/x/add', { by: 1 }, { key: `key-${n++}`, seconds: 60 })); });
  await sleep(3000);
  if (!control) c.setClock(has('--ahead') || has('--leads') ? YEAR : -HOUR);
  await sleep(4000);
  for (const node of has('--leads') ? [c, a, c] : []) {
    await node.kill();
    await sleep(5000);
    await node.start().ready();
    await sleep(8000);
  }
  c.setClock(0);
  await sleep(4000);
  isLoaded = false;
  await load;

  const good = await must(read(a, 'counter/x/get')), time = await moment(), copy = new Copy(), wrong = [];
  await copy.catchUp(a);
  const fed = [...copy.objects.get('counter/x')?.rows.values() ?? []][0];
  if (fed !== good) wrong.push(`the feed's cursor is at ${new Date(copy.reached).toISOString()}, and it shows ${fed} for ${good}`);
  await must(write(a, 'counter/x/add', { by: 1_000_000 }));
  const { status, lastLine } = await tenure('restore', ARCHIVE, `--at=${time}`, '--object=counter/x', at(a)), restored = await must(read(a, 'counter/x/get'));
  if (status !== 0 || restored !== good) wrong.push(`a restore to when the counter was ${good} ends with ${status}, and leaves ${restored} (${lastLine})`);
  if (wrong.length) defect(wrong.join('; '));
  return `the feed and a restore both have all ${good} writes`;
});
