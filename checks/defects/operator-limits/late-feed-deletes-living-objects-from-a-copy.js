// A copy is kept from an export and both feeds, as docs/changes.md says. Its reader is away while a jurisdiction is declared. The outer feed then tells it to delete a living object, and the jurisdiction's feed never gives the state. Nothing answers 409.
// An export plus the feeds should equal the state, or the reader should be told to begin again. With --control the reader catches up just before the declaration.
// With --pass-over it does not look for `withheld`, which shows what is still a known issue.
const fs = require('fs'), { isDeepStrictEqual } = require('util');
const { check, defect, control, tmp, say, sleep, request, write, read, must, show, Cluster, THREE_NODES } = require('../lib');
const { command, urlOf } = require('../lib/backups');

const BOARD = 'board/eu%2Fplan', linesOf = text => text.trim().split('\n').map(line => JSON.parse(line));

check(async () => {
  const flags = ['--partitions=1', '--warm-up=false', `--archive=${tmp}/archive`, `--archive-of=eu=${tmp}/archive-eu`];
  const { a } = await Cluster.start(THREE_NODES, { flags, heap: '512m' });
  const run = async (...args) => { const running = command(...args); if (await running.ended !== 0) throw new Error(`${args[0]}: ${running.lastLine}`); };
  const put = id => must(write(a, `${BOARD}/put`, { id, shape: {} }));
  const copy = new Set(), applied = { sequence: 0 };
  const apply = line => {
    if (line.object !== 'board/eu/plan' || line.jurisdiction || line.sequence <= applied.sequence) return;
    applied.sequence = line.sequence;
    if (line.deleted) copy.clear();
    for (const entry of line.entries ?? []) if (entry.key) copy.add(entry.key);
  };
  /** Gives the next cursor, or nothing if the feed says to begin again. */
  async function follow(cursor, query = '') {
    for (const now = Date.now(); ;) {
      const page = await request(a, 'GET', `/v1/admin/changes?after=${encodeURIComponent(cursor)}${query}`);
      if (page.status === 409) return;
      if (page.status !== 200) throw new Error(`the feed gave ${show(page)}`);
      const lines = linesOf(page.text);
      if (lines.some(line => line.withheld) && !process.argv.includes('--pass-over')) return;
      for (const line of lines.filter(it => it.object)) {
        say(`feed${query}: ${JSON.stringify(line)}`);
        apply(line);
      }
      cursor = lines.at(-1).cursor;
      if (Date.parse(lines.at(-1).time) > now) return cursor;
    }
  }

  await put('exported');
  await sleep(6000);
  await run('export', `${tmp}/archive`, `${tmp}/export`);
  linesOf(fs.readFileSync(`${tmp}/export/objects.jsonl`, 'utf8')).forEach(apply);
  let { cursor } = JSON.parse(fs.readFileSync(`${tmp}/export/export.json`));
  if (!copy.has('exported')) throw new Error('the export lacks the first shape');
  await put('before');
  if (control) cursor = await follow(cursor);
  await run('jurisdiction', 'add', 'eu', '--regions=a,b,c', '--prefix=eu/', '--url', urlOf(a));
  await put('after');
  if (!await follow(cursor) || !await follow('start', '&jurisdiction=eu')) return 'the reader is told to begin again';

  const live = Object.keys((await must(read(a, `${BOARD}/snapshot`))).shapes).sort();
  if (!isDeepStrictEqual([...copy].sort(), live)) defect(`the board has the shapes [${live}], and its copy [${[...copy]}]`);
  return `the copy has [${live}], as the board does`;
}, 400);
