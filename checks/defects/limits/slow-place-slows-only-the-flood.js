// Happens: nothing known. A bucket takes about 8 MB/s. One shard is written as fast as it goes, and its shares then move to another.
// Should: the history has no gap, and no small write waits for 10 s.
const { check, defect, say, sleep, write, must } = require('../lib');
const { start, pool, bystanders, tenure, urlOf } = require('./lib/depot');
const { startStore } = require('../field/lib/store');

const MEGABYTES = 400, LANES = 32;

check(async () => {
  const store = await startStore({ before: (method, key) => method === 'PUT' && key.includes('/log/') && sleep(400) });
  const cluster = await start(undefined, { flags: [`--archive=${store.place}`, store.flag, '--archive-waiting-bytes=100000000', '--shards-per-store=2'] }), { a } = cluster;
  const shards = (await cluster.admin('GET', 'status')).body.groups.filter(it => it.kind === 'shard' && it.home === 'a').map(it => it.id);
  const move = async (from, to) => {
    const moved = await tenure(['move-shares', String(from), String(to), '0-1023', '--url', urlOf(a)]);
    if (moved.status !== 0) defect(`the shares have not moved: ${moved.lastLines}`);
  };
  const watch = await bystanders([a]), began = Date.now();
  await pool(MEGABYTES, LANES, (i, lane) => must(write(a, `depot/files-${lane}/put`, { from: i * 10, count: 10, size: 100000 }, { seconds: 120 })));
  say(`written at ${Math.round(MEGABYTES * 1000 / (Date.now() - began))} MB/s, and a small write waited for up to ${watch.lap()} ms`);
  await move(shards[1], shards[0]);
  say(`the shares have moved, and a small write waited for up to ${watch.lap()} ms`);
  watch.isOver = true;

  const gaps = [...store.files.keys()].filter(it => it.includes('/gaps/')), status = await tenure(['status', '--url', urlOf(a)]);
  if (gaps.length || /has a gap/.test(status.output)) defect(`the history has a gap: ${gaps[0] ?? status.output}`);
  if (watch.worst > 10_000 || watch.wrong.length) defect(`a small write waited for ${watch.worst} ms. ${watch.wrong}`);
  return `there is no gap, and no small write waited for more than ${watch.worst} ms`;
}, 400);
