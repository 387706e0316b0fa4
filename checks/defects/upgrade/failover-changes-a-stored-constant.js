// An object stores an immutable value from a static final field whose contents differ between processes. After a restart, with the same jar, the cell has the new process's contents. The old release kept them.
// It should come back as written, or be refused (promises 6 and 29). With --control, the object stores a copy of that value. With --old, all runs on the old release.
const { check, defect, control, tmp, Cluster, THREE_NODES, QUICK, OLD, jar, write, read, must, show } = require('./lib');
const fs = require('fs'), tree = process.argv.includes('--old') ? OLD : '.';

check(async () => {
  const source = fs.readFileSync(`${__dirname}/types/Contract.java`, 'utf8');
  fs.writeFileSync(`${tmp}/Contract.java`, control ? source.replace('set(Salt.OF_THIS_PROCESS)', 'set(new Salt(Salt.OF_THIS_PROCESS.text))') : source);
  const cluster = await Cluster.start(THREE_NODES, { tree, apps: [await jar(`${tmp}/Contract.java`, tree)], flags: QUICK }), { a, b } = cluster;
  const saved = await write(a, 'contract/x/seal');
  if (saved.status === 500) return `the value is refused: ${saved.text}`;
  await must(saved);
  await a.kill();
  const after = await read(b, 'contract/x/salt');
  if (after.status === 200 && after.body !== saved.body) defect(`${saved.body} was confirmed as saved, and after a failover the cell has ${after.body}`);
  return `after a failover the cell has ${show(after)}`;
});
