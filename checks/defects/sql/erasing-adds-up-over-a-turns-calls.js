// Happens: a turn calls one object 100 times. Each call changes eight bytes in 32 rows and adds 110 KB, which is 11 MB in all. It fails with 500 every time, since each call spends another 64 KiB of the object's 16 MiB on erasing.
// Should: "Erasing uses only the room that the turn's own writes leave" (journal; 35). (--control changes one byte of each row, which is not erased. --old runs ac941e04.)
const { check, defect, control, javaJar, Cluster, THREE_NODES, write, must } = require('../members/lib');
check(async () => {
  const tree = process.argv.includes('--old') ? process.env.OLD_TREE ?? '../old' : '.';
  const app = await javaJar('Box', `public class Box extends DurableObject {
    public Box() { sql().migrate(1, "CREATE TABLE mails (id INTEGER PRIMARY KEY, state TEXT, body TEXT)"); }
    public void fill(int count, int bytes) { for (int i = 0; i < count; i++) sql().execute("INSERT INTO mails (state, body) VALUES ('received', hex(randomblob(?)))", bytes / 2); }
    public void step(int i, String state) { sql().execute("UPDATE mails SET state = ? WHERE id BETWEEN ? AND ?", state, 32 * i + 1, 32 * i + 32); fill(1, 110_000); }
    public void all(String state) { for (int i = 0; i < 100; i++) object(Box.class, "x").call(Box::step, i, state); } }`, tree);
  const { a } = await Cluster.start(THREE_NODES, { tree, apps: [app], flags: ['--warm-up=false'] });
  for (let i = 0; i < 2; i++) await must(write(a, 'box/x/fill', { count: 1600, bytes: 1900 }));
  let answer;
  for (let i = 0; i < 3 && answer?.status !== 200; i++) answer = await write(a, 'box/admin/all', { state: control ? 'receiveD' : 'ARCHIVED' });
  if (answer.status === 500) defect(answer.body.detail);
  await must(answer);
  return 'the turn was saved';
});
