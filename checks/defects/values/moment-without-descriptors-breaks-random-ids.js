// Happens: a host is out of descriptors for a moment, just as it draws its first randomId(). From then on every randomId() there fails with a final 500, and the host stays ready and keeps its objects.
// Should: calls work again once the fault is over, there or on another host (6, 112). (With --control one id is drawn before the fault.)
const fs = require('fs'), path = require('path'), { execFileSync } = require('child_process');
const { check, defect, control, say, sleep, Cluster, jar, write, request, must, show } = require('../lib');

check(async () => {
  const cluster = await Cluster.start({ a: 'edge,host,store,coordinator', b: 'host,store,coordinator', c: 'store,coordinator' },
    { apps: [await jar(path.join(__dirname, 'types/Ledger.java'))] }), { a } = cluster;
  const usual = /open files +(\d+)/.exec(fs.readFileSync(`/proc/${a.child.pid}/limits`, 'utf8'))[1];
  const limit = most => execFileSync('prlimit', ['--pid', `${a.child.pid}`, `--nofile=${most}:`]);
  await sleep(25000); // for the warm-up
  await must(write(a, `ledger/x/${control ? 'newId' : 'touch'}`));
  limit(3);
  say(`during the fault: ${show(await write(a, 'ledger/x/newId', {}, { seconds: 3 }))}`);
  limit(usual);
  let answer;
  for (let i = 0; i < 20; i++, await sleep(1000)) answer = await write(a, `ledger/other${i}/newId`);
  const ready = await request(a, 'GET', '/readyz');
  if (answer.status !== 200) defect(`20 s later another object gets ${show(answer)} (${answer.body?.detail}), and /readyz says ${ready.status} ${ready.text.slice(0, 60)}`);
  return 'ids are drawn again after the fault';
});
