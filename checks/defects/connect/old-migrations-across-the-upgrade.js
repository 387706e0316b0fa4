// Happens: release 0.4.0 has deployed migrations with texts in double quotes, and one of drizzle-kit's that copies a column which the old table lacks. The cluster is then upgraded node by node.
// Should: new and dormant objects still get those migrations, no stored row gets a name for a value, and a deploy refuses only an edited or a new migration. OLD_TREE names a built checkout of 0.4.0.
const fs = require('fs'), path = require('path');
const { check, defect, say, tmp, Cluster, THREE_NODES, SMALL, write, read, must, show, run } = require('./lib');
const { jar } = require('../lib');

const OLD_TREE = path.resolve(process.env.OLD_TREE ?? '../tenure-0.4.0');
const FIRST = 'CREATE TABLE books (title TEXT, state TEXT DEFAULT "new"); CREATE TABLE kinds (name TEXT CHECK (name <> ""))';
const LAX = 'INSERT INTO kinds VALUES ("novel"); UPDATE books SET title = upper(title) WHERE state = "new"';
const REBUILD = columns => `CREATE TABLE b (title TEXT, state TEXT, price INTEGER DEFAULT 999); INSERT INTO b (${columns}) SELECT ${columns} FROM books; DROP TABLE books; ALTER TABLE b RENAME TO books`;
const HARMFUL = REBUILD('"title", "state", "price"');

/** A script in an array is a replacement. */
function version(...scripts) {
  const folder = fs.mkdtempSync(`${tmp}/v`);
  const declared = scripts.map((it, i) => `.${Array.isArray(it) ? 'withdrawMigration' : 'migrate'}(${i + 1}, ${JSON.stringify(`${it}`)})`).join('');
  fs.writeFileSync(`${folder}/Shelf.java`, `public final class Shelf extends io.tenure.api.DurableObject {
    public Shelf() { sql()${declared}; }
    public void stock(String title) { sql().execute("INSERT INTO books (title) VALUES (?)", title); }
    public void clear() { sql().execute("DELETE FROM books"); }
    @io.tenure.api.ReadOnly public java.util.List<String> all() { return sql().query(String.class, "SELECT title || price FROM books UNION ALL SELECT name FROM kinds"); } }`);
  return jar(`${folder}/Shelf.java`, OLD_TREE);
}

check(async () => {
  const [first, harmful, edited, quoting, mended] = await Promise.all([[FIRST], [FIRST, LAX, HARMFUL], [FIRST, `${LAX} AND 1`, HARMFUL],
    [FIRST, LAX, HARMFUL, 'UPDATE books SET state = "old"'], [FIRST, LAX, [REBUILD('"title", "state"')]]].map(it => version(...it)));
  const cluster = await Cluster.start(THREE_NODES, { ...SMALL, tree: OLD_TREE, flags: [...SMALL.flags, '--accept-unsigned-deploys'] }), { a } = cluster, wrong = [];
  const deploy = (tree, code) => run(`${tree}/tenure`, ['deploy', code, '--url', `http://127.0.0.1:${a.http}`]);
  const expect = (what, got, pattern) => { say(`${what}: ${got}`); if (!pattern.test(got)) wrong.push(`${what}: ${got}`); };
  const all = async name => { const answer = await read(a, `shelf/${name}/all`); return answer.body?.detail ?? show(answer); };
  if ((await deploy(OLD_TREE, first)).status) throw new Error('the first deploy failed');
  await must(write(a, 'shelf/full/stock', { title: 'Emma' }));
  await must(write(a, 'shelf/empty/clear'));
  if ((await deploy(OLD_TREE, harmful)).status) throw new Error('the second deploy failed');
  for (const node of cluster.nodes) {
    await node.kill('SIGTERM');
    await node.start({ tree: '.' }).ready();
  }

  await must(write(a, 'shelf/young/stock', { title: 'Sanditon' }));
  expect('a new object', await all('young'), /Sanditon999.*novel/);
  expect('a dormant object without rows', await all('empty'), /^\W*novel/);
  expect('a dormant object with rows', await all('full'), /no such column: price/);
  expect('an edited migration', (await deploy('.', edited)).output, /migration 2 of shelf is not the one/);
  expect('a new one with a quoted text', (await deploy('.', quoting)).output, /migration 4 of shelf has an unknown name/);
  expect('the withdrawal', (await deploy('.', mended)).output, /Every call now runs/);
  expect('that dormant object', await all('full'), /EMMA999.*novel/);
  if (wrong.length) defect(wrong.join('; '));
  return 'the earlier migrations work, and none has harmed a row';
});
