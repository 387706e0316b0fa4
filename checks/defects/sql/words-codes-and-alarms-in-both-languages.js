// Happens: in Java, in TypeScript and in a kept instance, FTS5 keeps deleted words, a first migration runs anew at each read, and an alarm that throws repeats its named charge.
// Should: none of that. With --upgrade the cluster and its code are those of 0.4.0 (BASE_TREE), and nodes are replaced while rows come and go. With --old they stay so.
const fs = require('fs'), path = require('path'), zlib = require('zlib');
const { check, defect, say, sleep, until, tmp, run, Cluster, THREE_NODES, write, read, must } = require('../typescript/lib');
const upgrades = process.argv.includes('--upgrade'), tree = upgrades || process.argv.includes('--old') ? path.resolve(process.env.BASE_TREE ?? '../base') : '.';
const TYPES = ['diary', 'journal', 'kept'];

async function apps() {
  fs.mkdirSync(`${tmp}/app/src`, { recursive: true });
  fs.copyFileSync(`${__dirname}/types/journal.ts`, `${tmp}/app/src/index.ts`);
  fs.writeFileSync(`${tmp}/app/package.json`, '{"type": "module"}');
  fs.writeFileSync(`${tmp}/app/tsconfig.json`, JSON.stringify({ extends: path.resolve(tree, 'typescript/tsconfig.project.json'), include: ['src'] }));
  const built = await run('node', [`${tree}/typescript/dist/build/command.js`, 'build', `${tmp}/app`]);
  if (built.status) throw new Error(built.output);
  return [await require('../lib').jar(`${__dirname}/types/Diary.java`, tree), `${tmp}/app/dist/objects.zip`];
}

check(async () => {
  const code = await apps(), cluster = await Cluster.start(THREE_NODES, { tree, flags: ['--warm-up=false'], heap: '512m', apps: code }), { a } = cluster;
  const call = (path, args = {}) => must(write(a, path, args, { seconds: 90 })), get = path => must(read(a, path));
  const wrong = [], live = new Set(), gone = [], word = id => `w${id}x${id}x`;
  let id = 1000;
  async function churn(rounds) {
    for (let i = 0; i < rounds; i++) {
      live.add(++id);
      const victim = i % 3 === 2 && [...live][Math.floor(Math.random() * live.size)];
      if (victim) { live.delete(victim); gone.push(victim); }
      for (const type of TYPES) {
        await call(`${type}/w/add`, { id, text: `common ${word(id)}` });
        if (victim) await call(`${type}/w/remove`, { id: victim });
      }
      await sleep(300);
    }
  }
  await churn(24);
  for (const node of upgrades ? cluster.nodes : []) {
    await node.kill();
    await node.start({ tree: '.', apps: code }).ready();
    await churn(24);
  }
  for (const type of TYPES) {
    await call(`${type}/c/charge`);
    const runs = type === 'kept' && await call('kept/c/runs');
    if (await get(`${type}/c/code`) !== await get(`${type}/c/code`)) wrong.push(`${type} shows two codes`);
    if (runs && await call('kept/c/runs') !== runs + 1) wrong.push('the kept instance has ended');
    await call(`${type}/b/bill`);
  }
  for (const type of TYPES) await until(60, () => get(`${type}/b/charges`), 'the alarm');
  const charges = [await get('diary/b.card/charges'), await get('journal/b.card/charges')];
  if (String(charges) !== '1,2') wrong.push(`one alarm in Java and two in TypeScript have charged ${charges.join(' and ')} times`);

  const runs = await call('kept/w/runs');
  await churn(3);
  let kept, round = 0;
  await until(40, async () => {
    const folder = `${tmp}/backup-${round++}`, done = await run('./tenure', ['backup', folder, '--url', `http://127.0.0.1:${a.http}`]);
    if (done.status) throw new Error(done.output);
    const unpack = name => { try { return zlib.gunzipSync(fs.readFileSync(`${folder}/${name}`)); } catch { return Buffer.alloc(0); } };
    const all = Buffer.concat(fs.readdirSync(folder, { recursive: true }).map(unpack));
    if (![...live].some(it => all.includes(word(it)))) throw new Error('no live row was found in the backup');
    kept = gone.filter(it => all.includes(`x${it}x`));
    return !kept.length;
  });
  if (kept.length) wrong.push(`a backup has the words of ${kept.length} of ${gone.length} deleted rows`);
  if (await call('kept/w/runs') !== runs + 1) wrong.push('the sweep has ended the kept instance');
  for (const type of TYPES) {
    await call(`${type}/w/verify`);
    if (String(await get(`${type}/w/found`)) !== String([...live])) wrong.push(`a search in ${type} finds other rows`);
  }
  say(`${live.size} rows live, and ${gone.length} were deleted`);
  return wrong.length ? defect(wrong.join('; ')) : 'the words are gone, the codes stay, and each alarm has charged once';
}, 400);
