// Happens: a type's only SQL migration has the object's name in its text. `restore --object` refuses each such object, as "the deployed code could not use the database", although the code has never changed.
// Should: it is restored, as by 0.4.0. With --control the migration is the same for all names.
const fs = require('fs');
const { check, defect, control, tmp, THREE_NODES, Cluster, write, read, must, jar } = require('../lib');
const { FLAGS, tenure, mustRun, at } = require('../lib/history');

check(async () => {
  fs.writeFileSync(`${tmp}/Tenant.java`, `import io.tenure.api.*; public final class Tenant extends DurableObject {
    public Tenant() { sql().migrate(1, "CREATE TABLE notes (text); INSERT INTO notes VALUES ('Welcome, " + ${control ? '"friend"' : 'name().replace("\'", "\'\'")'} + "')"); }
    public void add() { sql().execute("INSERT INTO notes VALUES ('more')"); }
    @ReadOnly public long count() { return sql().query(Long.class, "SELECT count(*) FROM notes").getFirst(); } }`);
  const { a } = await Cluster.start(THREE_NODES, { flags: [...FLAGS, '--accept-unsigned-deploys'], heap: '512m' });
  await mustRun('deploy', await jar(`${tmp}/Tenant.java`), at(a));
  await must(write(a, 'tenant/acme/add'));
  await mustRun('backup', `${tmp}/backup`, at(a));
  await must(write(a, 'tenant/acme/add'));
  const { status, lastLine } = await tenure('restore', `${tmp}/backup`, '--object=tenant/acme', at(a));
  if (/migration/.test(lastLine) && status) defect(lastLine);
  if (status) throw new Error(lastLine);
  return `it has ${await must(read(a, 'tenant/acme/count'))} notes again`;
});
