// Happens: small, ordinary turns delete rows, and a later backup still has them: (1) the id and coordinates of an R*Tree's row; (2) rows that were alive during an earlier large migration, which deleted none of them; (3) the same after a migration that failed.
// Should: "What a turn deletes or overwrites is erased from the object's stored pages, so no later backup has it" (docs/sql.md). No exception there covers these turns. (--control uses an ordinary table, and deploys no migration.)
const fs = require('fs'), zlib = require('zlib'), run = require('util').promisify(require('child_process').execFile);
const { check, defect, control, say, tmp, Cluster, THREE_NODES, jar, write, must } = require('../lib');

const rebuild = (table, rule = '') => `CREATE TABLE fresh (id INTEGER PRIMARY KEY, text TEXT NOT NULL ${rule}); INSERT INTO fresh SELECT * FROM ${table}; DROP TABLE ${table}; ALTER TABLE fresh RENAME TO ${table};`;
const MIGRATIONS = ['CREATE TABLE users (id INTEGER PRIMARY KEY, text TEXT); CREATE TABLE posts (id INTEGER PRIMARY KEY, text TEXT)', rebuild('users') + rebuild('posts')];
function version(count) {
  fs.mkdirSync(`${tmp}/v${count}`);
  fs.writeFileSync(`${tmp}/v${count}/Site.java`, `public final class Site extends io.tenure.api.DurableObject {
    public Site() { sql()${MIGRATIONS.slice(0, count).map((text, i) => `.migrate(${i + 1}, "${text}")`).join('')}; }
    public long run(String statement) { return sql().execute(statement); } }`);
  return jar(`${tmp}/v${count}/Site.java`);
}

check(async () => {
  const [first, second] = await Promise.all([1, 2].map(version));
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  const tenure = (...args) => run('./tenure', [...args, '--url', `http://127.0.0.1:${a.http}`]);
  const attempt = (name, statement) => write(a, `site/${name}/run`, { statement }), sql = (...args) => must(attempt(...args));
  const fill = (name, table, mark) => sql(name, `WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 12000) INSERT INTO ${table} SELECT i, '<${mark}' || i || '>' || hex(randomblob(450)) FROM s`);
  await tenure('deploy', first);

  const latitude = 52.515625, place = Buffer.alloc(8);
  if (control) place.writeDoubleBE(latitude); else [0, 4].forEach(at => place.writeFloatBE(latitude, at));
  await sql('map', control ? 'CREATE TABLE places (id, x0, x1, y0, y1)' : 'CREATE VIRTUAL TABLE places USING rtree(id, x0, x1, y0, y1)');
  await sql('map', `INSERT INTO places VALUES (1, 1, 1, 1, 1), (2, ${latitude}, ${latitude}, 13.375, 13.375)`);
  await sql('map', 'DELETE FROM places WHERE id = 2');

  await fill('migrated', 'users', 'migrated');
  await fill('migrated', 'posts', 'post');
  await fill('failed', 'users', 'failed');
  await fill('failed', 'posts', 'post');
  await sql('failed', 'DELETE FROM posts; INSERT INTO users VALUES (99999, NULL)');
  if (!control) {
    await tenure('deploy', second);
    await sql('migrated', 'SELECT 1');
    say((await attempt('failed', 'SELECT 1')).body.detail);
    await tenure('deploy', '--rollback');
  }
  for (const name of ['migrated', 'failed']) if (await sql(name, 'DELETE FROM users WHERE id = 2000') !== 1) throw new Error('no row was deleted');

  await tenure('backup', `${tmp}/backup`);
  const unpack = name => { try { return zlib.gunzipSync(fs.readFileSync(`${tmp}/backup/${name}`)); } catch { return Buffer.alloc(0); } };
  const all = Buffer.concat(fs.readdirSync(`${tmp}/backup`, { recursive: true }).map(unpack));
  if (!all.includes('<migrated2001>')) throw new Error('a live row was not found in the backup');
  const kept = Object.entries({ 'the deleted place': place, 'a row deleted after a migration': '<migrated2000>', 'a row deleted after a failed migration': '<failed2000>' }).filter(([, bytes]) => all.includes(bytes));
  if (kept.length) defect(`the backup has ${kept.map(([what]) => what).join(', ')}`);
  return 'the backup has none of the deleted rows';
});
