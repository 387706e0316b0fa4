// Runs a cluster under load and faults, writes OUT/record.jsonl, and has check.js judge it. See README.md.
const fs = require('fs'), path = require('path'), { parseArgs } = require('util'), { spawnSync } = require('child_process');
const { now, sleep, until, dice, each, request, secrets, shorten } = require('./wire'), { Cluster } = require('./cluster'), { Load } = require('./load'), { faults, operators } = require('./faults');
const { runFeatures } = require('./features');
const DEFAULTS = { seed: 1, out: '', releases: '', port: 10000, seconds: 180, rate: 150, objects: 60, trees: 0.4, pad: 100000, layout: 'together', regions: 'abc', rtt: 'a-b=12,a-c=24,b-c=40',
  types: 'jc,js,jp,tc,ts', window: 3600, shards: 2, cores: 2, heap: '1g', warm: false, jvm: '-XX:TieredStopAtLevel=1', pace: 1, restore: 20, keep: '', tokens: '', tls: '', quiet: '', generations: 1, heavy: 0, skew: '', features: '',
  faults: 'kill,freeze,stutter,isolate,partial,half,flap,resets,old,empty,lastcopy,all,term,rolling,lossterm,restartkill,flood,grow,shrink,freezemost,crashloop,termall,longloss,lose,storm',
  operators: 'move,move,shares,delete,list,inspect,letters,deploy,backup,setback,rules' };
const o = parseArgs({ options: { ...Object.fromEntries(Object.entries(DEFAULTS).map(([k, v]) => [k, { type: 'string', default: `${v}` }])), flag: { type: 'string', multiple: true, default: [] } } }).values;
fs.mkdirSync(o.out, { recursive: true });
if (o.features.includes('imports')) o.flag.push(`--archive=${o.out}/archive`);
if (o.tokens) for (const name of ['jwt', 'admin']) fs.writeFileSync(`${o.out}/${name}`, secrets[name] = require('crypto').randomBytes(32).toString('hex'));
const file = fs.createWriteStream(`${o.out}/record.jsonl`), began = now(), say = text => console.log(`${((now() - began) / 1000).toFixed(0).padStart(4)} s ${text}`);
const record = line => file.write(`${JSON.stringify(line, shorten)}\n`);

async function phase(c, load, seconds, names, backups, prepare) {
  const d = dice(o.seed * 7 + c.gen), all = faults(c, load, d, record), work = operators(o, c, load, dice(o.seed * 11), record, backups);
  load.start();
  await prepare?.();
  await sleep(6000);
  const jobs = names.map(async name => { while (load.running) await work[name](); });
  if (!c.gen) jobs.push(runFeatures(o, load, record, dice(o.seed * 19)));
  for (let end = now() + seconds * 1000, queue = []; now() < end;) {
    if (!queue.length) queue = d.shuffle(c.gen ? ['stutter', 'kill'] : o.faults.split(','));
    const name = queue.pop();
    if (o.quiet) { load.burst(); await sleep(d.between(700, 2000)); }
    say(name); record({ k: 'fault', name, t: now() });
    await all[name]();
    c.nodes.forEach(n => c.start(n));
    if (!(await Promise.all(c.nodes.map(n => c.ready(n)))).every(Boolean)) { say('a node is not ready'); break; }
    await sleep(d.between(500, 5000));
  }
  await load.stop(); await Promise.all(jobs);
  await sleep(10000);
  say('reading'); await load.readAll();
  load.over = true; await load.listening;
  record({ k: 'status', ...await request(load.edge().http, 'GET', '/v1/admin/status') });
  await c.stop();
}

/** The clients are already there, and a node may crash meanwhile. */
async function restore(c, load, backup) {
  const d = dice(o.seed * 13 + c.gen), start = n => c.start(n, ['--await-restore']), victim = d.pick(c.nodes);
  const command = () => c.command([c.nodes[0]], 'restore', '--replace', backup.place, ...c.gen > 1 ? ['--region', 'c=a'] : []);
  c.nodes.forEach(start);
  const crash = until(60, async () => (await request(c.nodes[1].http, 'GET', '/v1/admin/shards')).body?.some?.(g => g.kind === 'shard' && g.leader))
    .then(() => sleep(d.between(500, 4000))).then(() => c.kill(victim)).then(() => start(victim));
  let [result] = await Promise.all([command(), crash]);
  if (result.code) { record({ k: 'admin', what: 'restore', ...result }); await sleep(5000); result = await command(); }
  record({ k: 'admin', what: 'restore', ...result });
  if (result.code) throw new Error(result.output);
  load.track(each(load.sent.filter(call => call.t > backup.t0 - 8000 && call.t < backup.t1 + 1000), 30, call => load.running && load.insist(call)));
  c.id = (await c.command([c.nodes[0]], 'cluster-id')).output.trim();
  await Promise.all(c.nodes.map(n => c.ready(n)));
}

(async () => {
  record({ k: 'options', t: began, ...o });
  const c = new Cluster(o, record, 0), load = new Load(o, c, record, dice(+o.seed)), backups = [];
  await c.certify(c.nodes);
  c.nodes.forEach(n => c.start(n));
  const init = await c.command([c.with('coordinator')[0]], 'init', '--patience', '90s');
  if (init.code || !(await Promise.all(c.nodes.map(n => c.ready(n)))).every(Boolean)) throw new Error(init.output);
  c.id = (await c.command([c.nodes[0]], 'cluster-id')).output.trim();
  await phase(c, load, +o.seconds, o.operators.split(',').filter(Boolean), backups);
  for (let gen = 1; gen <= o.generations && +o.restore && backups.length; gen++) {
    const backup = backups.splice(0).at(-1);
    say('restoring'); record({ k: 'generation', backup, t: now() });
    const next = load.cluster = new Cluster({ ...o, shards: `${1 + (+o.seed + gen - 1) % 3}` }, record, gen);
    await next.certify(next.nodes);
    for (const call of load.sent) call.answered = false;
    await phase(next, load, +o.restore - 15, ['move', 'move', 'shares', 'list', 'inspect', ...gen < o.generations ? ['backup'] : []], backups, () => restore(next, load, backup));
  }
  if (!o.keep) for (const name of fs.readdirSync(o.out)) if (name.startsWith('backup')) fs.rmSync(`${o.out}/${name}`, { recursive: true });
  await new Promise(resolve => file.end(resolve));
  say('judging');
  process.exit(spawnSync('node', ['--max-old-space-size=3000', path.join(__dirname, 'check.js'), o.out], { stdio: 'inherit' }).status);
})().catch(error => { console.error(error); process.exit(2); });
