// Happens: a host gets kill -9 during a harmless method's first run there. The method then finishes 20 times on its heir. Over a minute later the heir is restarted, and another such kill holds the method back for a minute.
// Should: only "two runs in a row" count (docs/objects.md), and the object serves within 10 s (11). (Control: the heir is only paused, not restarted.)
// With --frozen there is no wait or restart: the first host is frozen, and is killed only after the heir's runs. (Control: it is killed at once.)
const fs = require('fs'), frozen = process.argv.includes('--frozen');
const { check, defect, control, say, sleep, tmp, Cluster, jar, write, must } = require('../typescript/lib');

check(async () => {
  const cluster = await Cluster.start({ a9: 'edge,store,coordinator', b9: 'store,coordinator', c9: 'store,coordinator', a: 'host', b: 'host' },
    { apps: [await jar(`${__dirname}/Report.java`)], heap: '384m', flags: ['--warm-up=false', '--partitions', '1'] });
  const file = `${tmp}/running`, make = () => write(cluster.a9, 'report/daily/make', { file }, { seconds: 25 });
  async function interrupt(signal) {
    fs.writeFileSync(file, '');
    const answer = make();
    let host;
    while (!(host = cluster.nodes.find(node => node.child.pid === +fs.readFileSync(file, 'utf8')))) await sleep(10);
    host.child.kill(signal);
    say(`${host.id} got ${signal} during a run`);
    return { host, answer: await answer };
  }
  await sleep(5000);
  const { host } = await interrupt(frozen && !control ? 'SIGSTOP' : 'SIGKILL'), heir = host === cluster.a ? cluster.b : cluster.a;
  for (let i = 0; i < 20; i++) await must(make());
  await host.kill();
  await host.start().ready();
  await sleep(frozen ? 3000 : 65000);
  if (control || frozen) heir.child.kill('SIGSTOP'); else await heir.kill('SIGTERM');
  await must(write(cluster.a9, 'report/daily/ping'));
  if (control || frozen) heir.child.kill('SIGCONT'); else heir.start();
  await heir.ready();
  await sleep(2000);
  const second = await interrupt('SIGKILL');
  if (second.answer.text.includes('held back')) defect(`25 s after the kill: ${second.answer.body.detail}`);
  if (second.host !== host) throw new Error('the object had moved to the heir again');
  return `the call got ${await must(second.answer)}`;
});
