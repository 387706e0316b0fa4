// Random inserts, overwrites and scattered deletions, also in callees and beside alarms, through kills, a large migration and, if OLD_TREE names a built earlier release, the upgrade from it.
// Should: every live row and every alarm stays, and once the sweeps are over no backup has a deleted row (docs/sql.md).
const fs = require('fs'), zlib = require('zlib'), run = require('util').promisify(require('child_process').execFile);
const { check, defect, say, sleep, together, tmp, Cluster, THREE_NODES, jar, write } = require('../lib');

const OBJECTS = 4, old = process.env.OLD_TREE, seed = Number(process.env.SEED ?? Date.now() % 1e9);
const TABLE = '(id INTEGER PRIMARY KEY, mark INTEGER, times INTEGER, text TEXT)';
const textOf = (mark, times) => `replace(hex(zeroblob(${times})), '00', '<m' || (${mark}) || '>')`;
const MIGRATIONS = [`CREATE TABLE t ${TABLE}; CREATE INDEX i ON t (substr(text, 1, 1500)); CREATE VIRTUAL TABLE r USING rtree(id, x0, x1, +note)`,
  `CREATE TABLE u ${TABLE}; INSERT INTO u SELECT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t; CREATE INDEX i ON t (substr(text, 1, 1200))`];

async function resultOf(pending) {
  const { status, body, text } = await pending;
  if (status !== 200) throw new Error(`a call got ${status} ${text.slice(0, 400)}`);
  return body;
}

function version(count) {
  fs.mkdirSync(`${tmp}/v${count}`);
  fs.writeFileSync(`${tmp}/v${count}/Site.java`, `public final class Site extends io.tenure.api.DurableObject {
    private final io.tenure.api.Cell<Long> rung = cell("rung", 0L);
    public Site() { sql()${MIGRATIONS.slice(0, count).map((text, i) => `.migrate(${i + 1}, "${text}")`).join('')}; }
    public void run(String statement, String alarm) { sql().execute(statement); setAlarm(alarm, java.time.Instant.EPOCH); }
    public void via(String name, String statement, String alarm) { object("site", name).call("run", java.util.Map.of("statement", statement, "alarm", alarm)); }
    @Override protected void onAlarm(io.tenure.api.Alarm alarm) { rung.set(rung.get() + 1); }
    public long rung() { return rung.get(); }
    public String ask(String query) { return sql().query(String.class, query).getFirst(); } }`);
  return jar(`${tmp}/v${count}/Site.java`, old);
}

check(async () => {
  say(`SEED=${seed}`);
  const [first, second] = await Promise.all([1, 2].map(version));
  const cluster = await Cluster.start(THREE_NODES, { tree: old ?? '.', flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  const { a, b, c } = cluster, tenure = (...args) => run(`${cluster.tree}/tenure`, [...args, '--url', `http://127.0.0.1:${a.http}`]);
  const sites = Array.from({ length: OBJECTS }, (_, i) => ({ name: `s${i}`, rows: new Map(), turns: 0, state: seed + i + 1, nextMark: (i + 1) * 1e7 }));
  const call = (name, method, args) => write(a, `site/${name}/${method}`, args, { seconds: 120 });
  let refusals = 0;

  async function step(site) {
    const below = n => Math.floor((site.state = site.state * 48271 % 2147483647) / 2147483647 * n);
    const times = [3, 30, 120, 400, 1500][below(5)], count = 1 + below(Math.min(1500, 150000 / times)), from = below(4000), stride = 1 + below(3), mark = site.nextMark += 2000;
    const modulus = 2 + below(12), rest = below(modulus), deletes = below(3) === 0, isCallee = below(3) === 0;
    const series = `WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < ${count - 1})`;
    const statement = deletes ? `DELETE FROM t WHERE id % ${modulus} = ${rest}; DELETE FROM r WHERE id % ${modulus} = ${rest}`
      : `${series} INSERT OR REPLACE INTO t SELECT ${from} + i * ${stride}, ${mark} + i, ${times}, ${textOf(`${mark} + i`, times)} FROM s;
         ${series} INSERT OR REPLACE INTO r SELECT ${from} + i * ${stride}, i, i + 1, '<m' || (${mark} + i) || '>' FROM s`;
    const args = { statement, alarm: `turn ${mark}` };
    const answer = await (isCallee ? call(`${site.name}-caller`, 'via', { name: site.name, ...args }) : call(site.name, 'run', args));
    if (answer.body?.applied === 'no' && !answer.body.retryable) return refusals++ < 6 && say(answer.body.detail.slice(0, 200));
    await resultOf(answer);
    site.turns++;
    if (deletes) [...site.rows.keys()].filter(id => id % modulus === rest).forEach(id => site.rows.delete(id));
    else for (let i = 0; i < count; i++) site.rows.set(from + i * stride, mark + i);
  }

  const steps = count => together(OBJECTS, async i => { for (let n = 0; n < count; n++) await step(sites[i]); });
  async function underKills(nodes) {
    let isDone = false;
    const working = together(OBJECTS, async i => { do await step(sites[i]); while (await sleep(200), !isDone); });
    for (const node of nodes) {
      await sleep(3000);
      await node.kill();
      await node.start().ready();
      say(`${node.id} was killed`);
    }
    isDone = true;
    await working;
  }

  async function verify() {
    for (const { name, rows } of sites) {
      const ask = query => resultOf(call(name, 'ask', { query }));
      const wanted = [...rows].sort((x, y) => x[0] - y[0]).map(([id, mark]) => `${id}:${mark}`).join();
      if (await ask(`SELECT coalesce(group_concat(id || ':' || mark), '') FROM (SELECT id, mark FROM t WHERE text = ${textOf('mark', 'times')} ORDER BY id)`) !== wanted) defect(`${name} has other rows than were written`);
      const health = await ask('PRAGMA integrity_check') + await ask("SELECT rtreecheck('r') || count(*) FROM r");
      if (health !== `okok${rows.size}`) defect(`${name}: ${health}`);
    }
    say(`the rows are right after ${sites.reduce((sum, site) => sum + site.turns, 0)} turns and ${refusals} refusals`);
  }

  await tenure('deploy', first);
  await steps(15);
  if (old) {
    await Promise.all(cluster.nodes.map(node => node.kill()));
    cluster.tree = '.';
    await Promise.all(cluster.nodes.map(node => node.start().ready()));
  }
  await underKills([b, a]);
  await verify();
  await tenure('deploy', second);
  await underKills([a, c]);
  await verify();

  const live = new Set(sites.flatMap(site => [...site.rows.values()]));
  let left;
  for (let attempt = 0; attempt < 5; attempt++) {
    await sleep(10000);
    const folder = `${tmp}/backup${attempt}`;
    await tenure('backup', folder);
    const unpack = name => { try { return zlib.gunzipSync(fs.readFileSync(`${folder}/${name}`)).toString('latin1'); } catch { return ''; } };
    const found = new Set(fs.readdirSync(folder, { recursive: true }).flatMap(name => Array.from(unpack(name).matchAll(/<m(\d{8})>/g), it => Number(it[1]))));
    if (found.size < live.size) throw new Error('the live rows were not found in the backup');
    left = [...found].filter(mark => !live.has(mark));
    say(`the backup has ${left.length} deleted rows`);
    if (!left.length) break;
  }
  if (left.length) defect(`a backup still has deleted rows, such as ${left.slice(0, 8)}`);
  await verify();
  for (const { name, turns } of sites) {
    const rung = await resultOf(call(name, 'rung'));
    if (rung !== turns) defect(`${name} has set ${turns} alarms, and ${rung} have rung`);
  }
  return `${live.size} live rows and all alarms are right, and no deleted row is left`;
}, 900);
