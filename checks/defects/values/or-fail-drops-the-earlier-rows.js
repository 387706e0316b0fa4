// Happens: INSERT OR FAIL meets a UNIQUE conflict in its third row, through a view with an INSTEAD OF trigger. The object catches it, and the first two rows are gone.
// Should: "As in SQLite, OR FAIL keeps the rows before the one that failed" (docs/sql.md). (With --control the rows go straight into the table.)
const path = require('path');
const { check, defect, control, Cluster, THREE_NODES, jar, write, must } = require('../lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar(path.join(__dirname, 'types/Db.java'))], flags: ['--warm-up=false'] });
  const run = (...steps) => must(write(a, 'db/d/run', { steps, fail: false }));
  await run('CREATE TABLE t (n UNIQUE)', 'CREATE VIEW v AS SELECT n FROM t', 'CREATE TRIGGER g INSTEAD OF INSERT ON v BEGIN INSERT INTO t VALUES (new.n); END');
  const [failure] = await run(`INSERT OR FAIL INTO ${control ? 't' : 'v'} VALUES (1), (2), (1)`);
  if (!failure.includes('UNIQUE')) throw new Error(`the insert gave ${failure}`);
  const [rows] = await run('?SELECT n FROM t ORDER BY n');
  if (rows !== '=1|2') defect(`the table has [${rows.slice(1)}], and not the rows 1 and 2`);
  return 'the rows before the conflict were kept';
});
