// Happens: a host joins, and is handed rooms that have an effect under way. Their onEffect runs there with no `first` change. That comes only with the next call, in the same epoch, and erases what onEffect wrote.
// Should: "Each activation begins with a `first` change". (With --control no host joins.)
const path = require('path');
const { check, defect, control, sleep, together, Cluster, THREE_NODES, jar, write, read, must } = require('../lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--warm-up=false'], apps: [await jar(path.join(__dirname, 'types/Den.java'))] }), { a } = cluster;
  await sleep(15000);
  const readyAtMillis = Date.now() + 45000;
  await together(20, i => must(write(a, `den/${i}/invite`, { readyAtMillis })));
  if (!control) await cluster.add('a2', 'host').start().ready();
  await sleep(readyAtMillis + 3000 - Date.now());
  const rooms = await together(20, async i => {
    const seen = await must(read(a, `den/${i}/look`)), { owner, epoch } = await must(cluster.admin('GET', `objects/den/${i}`));
    return { owner, epoch, ...seen };
  });
  const moved = rooms.filter(room => room.owner === 'a2').length;
  const wrong = rooms.filter(({ turns, epoch }) => turns.at(-1) === 'first' && turns.at(-2) === `bot of epoch ${epoch}`);
  if (wrong.length) defect(`${wrong.length} of the ${moved} rooms that were handed over ran onEffect before their first change: ${JSON.stringify(wrong[0])}`);
  if (!control && !moved) throw new Error('no room was handed over');
  return `${moved} rooms were handed over, and ${rooms.filter(room => room.here.length).length} of 20 have their bot`;
});
