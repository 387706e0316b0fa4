// Happens: each of 100 calls changes the same 16 pages and adds 210 KB. All 21 MB are saved, since each call's erasing is deducted, though the commit holds those pages once.
// Should: a turn's writes may have 16 MiB. "Beyond that it is rolled back with 500" (35). (--control only adds the rows.)
const { check, defect, control, javaJar, Cluster, THREE_NODES, write, must, refused, show } = require('../members/lib');
check(async () => {
  const app = await javaJar('Box', `public class Box extends DurableObject {
    public Box() { sql().migrate(1, "CREATE TABLE mails (id INTEGER PRIMARY KEY, state TEXT, body TEXT)"); }
    public void fill(int count, int bytes) { for (int i = 0; i < count; i++) sql().execute("INSERT INTO mails VALUES (NULL, 'received', hex(randomblob(?)))", bytes / 2); }
    public void step() { if (${!control}) sql().execute("UPDATE mails SET state = hex(randomblob(4)) WHERE id <= 32"); fill(1, 210_000); }
    public void all() { for (int i = 0; i < 100; i++) object(Box.class, "x").call(Box::step); } }`);
  const { a } = await Cluster.start(THREE_NODES, { apps: [app], flags: ['--warm-up=false'] });
  await must(write(a, 'box/x/fill', { count: 32, bytes: 1900 }));
  const answer = await write(a, 'box/admin/all');
  if (answer.status === 200) defect('21 MB of new rows were saved in one object by one turn');
  if (!refused(answer)) throw new Error(show(answer));
  return answer.body.detail;
});
