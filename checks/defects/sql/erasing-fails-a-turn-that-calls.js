// Happens: a turn calls ten objects, each of which changes eight bytes in 2,000 rows: 160 KB in all. It fails with 500 every time, because "its callees wrote over 32 MiB". So does a turn that calls one object twice, to change 80 KB and to add 1 MB.
// Should: "Erasing uses only the room that the turn's own writes leave, so it fails no turn" (journal), and only "what changed" in pages counts (docs/sql.md). (--control changes one byte of each row, which is not erased. --old runs ac941e04.)
const path = require('path');
const { check, defect, control, say, Cluster, THREE_NODES, jar, write, must } = require('../lib');

check(async () => {
  const tree = process.argv.includes('--old') ? process.env.OLD_TREE ?? '../old' : '.';
  const { a } = await Cluster.start(THREE_NODES, { tree, apps: [await jar(path.join(__dirname, 'types/Mailbox.java'), tree)], flags: ['--warm-up=false'] });
  const names = Array.from({ length: 10 }, (_, i) => `m${i}`), state = control ? 'receiveD' : 'ARCHIVED', failures = [];
  for (const name of [...names, ...Array(5).fill('large')]) await must(write(a, `mailbox/${name}/fill`, { count: 2000, bytes: 1900 }));
  for (const [method, args] of [['markAll', { names, state }], ['markAndAdd', { name: 'large', state }]]) {
    for (let attempt = 1; attempt <= 3; attempt++) {
      const answer = await write(a, `mailbox/admin/${method}`, args);
      say(`${method}: ${answer.status} ${answer.text.slice(0, 300)}`);
      if (answer.status === 200) break;
      if (attempt === 3) failures.push(`${method} got ${answer.status} ${answer.body?.detail}`);
    }
  }
  if (failures.length) defect(failures.join('; '));
  return 'both turns were saved';
});
