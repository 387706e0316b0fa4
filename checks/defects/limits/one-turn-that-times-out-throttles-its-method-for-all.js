// Happens: one object's alarm makes too many far calls, and runs out of time. Its idle host then admits only a few alarms of that type at a time, so 300 sound alarms of other objects take minutes in place of seconds.
// Should: one object's code harms only that object, and a host with room turns nothing away. With --control no alarm makes too many calls.
const path = require('path');
const { check, defect, control, say, sleep, together, read, write, must, Cluster, THREE_NODES, jar } = require('../lib');
const { REPORTS = 300, CALLS = 14, TREE = '.', SECONDS = 60 } = process.env;

check(async () => {
  const flags = ['--partitions', '1', '--warm-up=false', '--rtt=a-b=30,a-c=150,b-c=80'];
  const { a, c } = await Cluster.start(THREE_NODES, { tree: TREE, flags, apps: [await jar(path.resolve(__dirname, 'types/Report.java'), TREE)] });
  await together(60, i => must(write(c, `report/account${i}/open`)));
  await together(Number(REPORTS), i => must(write(a, `report/r${i}/open`)));
  const began = Date.now();
  await must(write(a, 'report/r0/sum', { count: Number(CALLS) }));
  say(`a sound report takes ${Date.now() - began} ms`);
  const at = Date.now() + 16000;
  await must(write(a, 'report/large/plan', { count: control ? Number(CALLS) : 60, at: Date.now() }));
  await together(Number(REPORTS), i => must(write(a, `report/r${i}/plan`, { count: Number(CALLS), at })));
  await sleep(at - Date.now());
  let open;
  do {
    await sleep(6000);
    open = (await together(Number(REPORTS), i => must(read(a, `report/r${i}/late`)))).filter(late => late < 0).length;
    say(`${open} of ${REPORTS} alarms have not taken effect`);
  } while (open && Date.now() < at + SECONDS * 1000);
  const seconds = Math.round((Date.now() - at) / 1000);
  return open ? defect(`${open} of ${REPORTS} sound alarms have not taken effect ${seconds} s after their time`) : `all had taken effect within ${seconds} s`;
}, 400);
