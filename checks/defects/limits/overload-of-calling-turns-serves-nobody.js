// Too many clients call a method that reads 40 small objects. All are admitted, each turn gets part of the way and times out, and almost none succeeds for as long as the load lasts.
// The excess should get 429, and the host should go on serving at about its capacity. With --control the number of clients stays within that capacity.
const { check, defect, control, say, sleep } = require('../lib'), { start, Clients } = require('./lib/folders');
const { BYTES = 1000, CLIENTS = 3000 } = process.env;

check(async () => {
  const cluster = await start('1g', 40, Number(BYTES)), clients = new Clients(cluster, { documents: 40, whole: true, ledger: '' });
  const watch = async seconds => {
    await sleep(seconds * 1000);
    const answers = clients.take();
    say(`${clients.count} clients, ${seconds} s: ${JSON.stringify(answers)}`);
    return (answers[200] ?? 0) / seconds;
  };
  clients.growTo(150);
  await watch(10);
  const before = await watch(10);
  if (before < 5) throw new Error('the machine is too slow');
  if (!control) clients.growTo(Number(CLIENTS));
  await watch(20);
  const after = await watch(30), rates = `${after.toFixed(1)} calls a second succeed with ${clients.count} clients, and ${before.toFixed(1)} did with 150`;
  if (cluster.nodes.some(it => !it.alive)) throw new Error('a node has ended');
  return after < before / 5 ? defect(rates) : rates;
});
