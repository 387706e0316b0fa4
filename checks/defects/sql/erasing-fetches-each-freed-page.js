// Happens: the store of an object's home is down, and the others are 80 ms away. A DELETE of every fifth of 6,000 rows then fetches each page that it frees, one by one, only to erase it. That takes 110 s.
// Should: erasing "must not make a turn outlast its time" (PageRows). --old runs ac941e04. (--control deletes as many rows that lie side by side.)
const path = require('path');
const { check, defect, control, say, sleep, Cluster, jar, write, must } = require('../lib');

check(async () => {
  const tree = process.argv.includes('--old') ? process.env.OLD_TREE ?? '../old' : '.', ALL = 'edge,host,store,coordinator', ROWS = 6000;
  const { a, a1 } = await Cluster.start({ a: 'edge,host,coordinator', a1: 'store', b: ALL, c: ALL }, { tree, apps: [await jar(path.join(__dirname, 'types/Mailbox.java'), tree)],
    flags: ['--warm-up=false', '--partitions', '1', '--rtt', 'a-b=80,a-c=80,b-c=80', '--idle-release=10s'] });
  const run = (statement, options) => write(a, 'mailbox/m/run', { statement }, options);
  await must(run(`WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < ${ROWS}) INSERT INTO mails SELECT i, 'preview', hex(randomblob(250)) FROM s`));
  for (let i = 0; i < ROWS; i += 1000) await must(run(`UPDATE mails SET state = 'fetched', body = hex(randomblob(2200)) WHERE id > ${i} AND id <= ${i + 1000}`));
  await a1.kill();
  await sleep(30000);
  say('a1 is down, and the object is dormant');
  const began = Date.now(), answer = await run(`DELETE FROM mails WHERE ${control ? `id + 0 <= ${ROWS / 5}` : 'id % 5 = 0'}`, { seconds: 150 });
  const seconds = (Date.now() - began) / 1000, summary = `after ${seconds.toFixed(1)} s the DELETE got ${answer.status} ${answer.text.slice(0, 300)}`;
  if (answer.status !== 200 || seconds > 30) defect(`${summary}. The next call got ${(await run('SELECT 1')).text.slice(0, 200)}`);
  return summary;
}, 400);
