// Happens: a store writes a table file just as a scrub merges that table. If the shard then goes quiet, the scrub never ends, nor does `erase`, and no later scrub begins.
// Should: `erase` ends soon after the writes have, and text that is overwritten later leaves every store's files within --erase-within.
// With --control the writes end just before the erasure, and not during it. It is a race, and SYNC_MS=20 makes it likelier by slowing each sync that much.
const fs = require('fs'), { execFile } = require('child_process'), { randomBytes, randomUUID } = require('crypto');
const { check, defect, control, children, say, sleep, together, until, write, must, Cluster, THREE_NODES } = require('../lib');
const { preload, setFault } = require('./lib/flaky');

const SYNC_MS = Number(process.env.SYNC_MS ?? 0), ROUNDS = 8, PATIENCE_S = 45, ERASE_WITHIN_S = 60, HOMES = ['a', 'b', 'c'];
const attempt = (fn, otherwise) => { try { return fn(); } catch { return otherwise; } };
const tenure = (...args) => new Promise(resolve => children.push(execFile('./tenure', args, (error, out, err) => resolve({ status: error?.code ?? 0, text: out + err }))));
const filesWith = (folder, text) => attempt(() => fs.readdirSync(folder, { recursive: true }), []).filter(name => attempt(() => fs.readFileSync(`${folder}/${name}`).includes(text)));

check(async () => {
  const flags = ['--partitions', '1', '--warm-up=false', '--checkpoint-bytes', '200000', '--erase-within', `${ERASE_WITHIN_S}s`];
  const cluster = await Cluster.start({}, { flags, heap: '512m' });
  for (const [id, roles] of Object.entries(THREE_NODES)) cluster.add(id, roles);
  if (SYNC_MS) cluster.nodes.forEach(node => { preload(node); setFault(node, { kinds: ['sync'], delayMs: 2 * SYNC_MS, spared: 100 }); });
  await Promise.all(cluster.nodes.map(node => node.start().ready()));
  const { a, nodes } = cluster, url = `--url=http://127.0.0.1:${a.http}`;
  const set = (home, name, value) => must(write(cluster[home], `register/${home}-${name}/set`, { value }));
  await Promise.all(HOMES.map(home => set(home, 0, '')));
  const shards = await Promise.all(HOMES.map(home => cluster.shardOf(`register/${home}-0`)));
  // A table begins a new manifest when it has been rewritten.
  const manifestsOf = shard => nodes.map(node => attempt(() => fs.readFileSync(`${node.data}/groups/${shard}/table/CURRENT`, 'utf8')));

  let written = 0;
  for (let round = 1; round <= ROUNDS; round++) {
    await set('a', `erased-${round}`, 'a secret');
    let isErasing = false, isOver = false;
    const bursts = Promise.all(HOMES.map(async (home, i) => {
      let before;
      const isRewritten = () => isErasing && manifestsOf(shards[i]).filter((name, at) => name !== (before ??= manifestsOf(shards[i]))[at]).length >= 2;
      await together(2, async () => { while (!isOver && !isRewritten()) await set(home, `note-${++written}`, randomBytes(30000).toString('base64')); });
    }));
    await sleep(500);
    if (control) { isOver = true; await bursts; }
    isErasing = true;
    let result;
    tenure('erase', url, `register/a-erased-${round}`).then(it => result = it);
    await Promise.race([bursts, sleep(20000)]);
    isOver = true;
    await bursts;
    if (await until(PATIENCE_S, () => result)) {
      if (result.status) throw new Error(`erase failed: ${result.text}`);
      say(`erasure ${round} has ended, after ${written} writes in all`);
      continue;
    }

    say(`erasure ${round} has not ended ${PATIENCE_S} s after the last write`);
    const text = randomUUID();
    for (const home of HOMES) { await set(home, 'later', text); await set(home, 'later', ''); }
    await sleep((ERASE_WITHIN_S + 20) * 1000);
    const left = nodes.flatMap(node => filesWith(`${node.data}/groups`, text).map(name => `${node.id}/groups/${name}`));
    say((await tenure('status', url)).text.split('\n').filter(line => /scrub|erase|deleted/i.test(line)).join(' '));
    if (!result || left.length) defect(`erase has ${result ? 'ended' : 'still not ended'}, and ${ERASE_WITHIN_S + 20} s after it was overwritten a later text is in ${left.join(', ') || 'no file'}`);
  }
  return `all ${ROUNDS} erasures have ended`;
}, 480);
