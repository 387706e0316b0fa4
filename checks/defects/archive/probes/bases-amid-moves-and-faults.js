// Happens: nothing known. Shards write a base every 5 s while large objects and shares move, stores come and go, objects are set back, nodes are killed and clocks differ by 1.8 s. With --rough one is also paused, wiped and cut off.
// Should: each moment's export equals the feed up to that moment and fits the clients' record, and a restored cluster has each message and alarm once, and knows each key.
const { execFileSync } = require('child_process'), fs = require('fs'), path = require('path'), { randomUUID } = require('crypto');
const { check, defect, say, tmp, sleep, until, together, THREE_NODES, jar, request, write, read, must, newKey, show } = require('../../lib');
const { ARCHIVE, FLAGS, tenure, mustRun, startWithClocks, Copy, tryExport, filesIn, at } = require('../../lib/history');

const SKEW_MS = Number(process.env.SKEW_MS ?? 900), MOMENTS = Number(process.env.MOMENTS ?? 40), PAYERS = 6, any = count => Math.floor(Math.random() * count);
const IS_ROUGH = process.argv.includes('--rough');
const SHAPES = { big0: [30000, 150], big1: [30000, 150], mid0: [3000, 300], mid1: [3000, 300], small0: [10, 3], small1: [10, 3], back0: [40000, 30] };
const MIRROR = `${tmp}/mirror`, nanosOf = time => { const [, whole, part = ''] = /(.*?)(?:\.(\d+))?Z/.exec(time); return BigInt(Date.parse(`${whole}Z`)) * 1000000n + BigInt(part.padEnd(9, '0')); };
const timeOf = nanos => `${new Date(Number(nanos / 1000000000n) * 1000).toISOString().slice(0, 19)}.${String(nanos % 1000000000n).padStart(9, '0')}Z`;

/** Keeps what pruning deletes, as a bucket with versions would. */
function mirror() {
  try {
    for (const file of filesIn(ARCHIVE).filter(it => !it.endsWith('.partial'))) {
      const copy = file.replace(ARCHIVE, MIRROR);
      if (fs.existsSync(copy)) continue;
      fs.mkdirSync(path.dirname(copy), { recursive: true });
      try { fs.linkSync(file, copy); } catch {}
    }
  } catch {}
}

check(async () => {
  const cluster = await startWithClocks(THREE_NODES, { flags: [...FLAGS, `--archive=${ARCHIVE}`, '--archive-keep=20s'], apps: [await jar(`${__dirname}/../types/Barn.java`)], heap: '768m', relayed: IS_ROUGH }, { a: SKEW_MS, b: -SKEW_MS });
  setInterval(mirror, 1000);
  const { a, b, c } = cluster, edges = [a, b, c], edge = () => { const node = edges[any(3)]; return node.alive && !node.isPaused ? node : edge(); };
  const call = async (what, args, key = newKey()) => until(100, async () => { const answer = await write(edge(), `barn/${what}`, args, { key, seconds: 5 }); return answer.status && !answer.body?.retryable && answer; }, what);
  const names = Object.keys(SHAPES), payers = [...Array(PAYERS).keys()].map(i => `p${i}`), steps = Object.fromEntries(names.map(it => [it, []]));
  await together(PAYERS, i => must(write(edges[i % 3], `barn/p${i}/credit`, { amount: 0 })));

  let isLoaded = true, moves = 0, ids = 0;
  const repeat = (pause, fn) => (async () => { for (; isLoaded; await sleep(pause)) await fn(); })(), began = Date.now(), pair = () => { const from = any(PAYERS - 1); return [`p${from}`, `p${from + 1 + any(PAYERS - 1 - from)}`]; };
  const load = [
    ...names.map((name, i) => repeat(name.startsWith('back') ? 500 : 100, async () => {
      const step = { sent: Date.now(), key: i % 2 ? newKey() : randomUUID() }, n = steps[name].push(step), answer = await call(`${name}/step`, { bytes: SHAPES[name][0], keys: SHAPES[name][1] }, step.key);
      step.acknowledged = Date.now();
      if (answer.body !== n && !name.startsWith('back')) defect(`step ${n} of ${name} got ${show(answer)}`);
    })),
    ...[1, 2].map(() => repeat(50, () => { const [from, to] = pair(); return call(`${from}/pay`, { to, amount: 1 + any(1000) }); })),
    ...[1, 2].map(() => repeat(50, () => { const [from, to] = pair(); return call(`${from}/post`, { to, amount: 1 + any(1000), id: `${ids++}` }); })),
    repeat(200, () => call(`p${any(PAYERS)}/arm`, { id: `${ids++}`, millis: any(4000) })),
    repeat(300, () => { const name = `brief${any(3)}`; return any(3) ? call(`${name}/step`, { bytes: 5, keys: 3 }) : call(`${name}/close`); }),
    ...[1, 2].map(() => repeat(500, async () => moves += (await request(edge(), 'POST', `/v1/admin/objects/barn/${[...names, ...payers, 'brief0'][any(names.length + PAYERS + 1)]}/move`, { body: `{"home":"${'abc'[any(3)]}"}`, headers: { 'Content-Type': 'application/json' } })).status === 200)),
    repeat(12000, () => Date.now() - began > 15000 && tenure('restore', ARCHIVE, `--at=${new Date(Date.now() - 6000).toISOString()}`, '--object=barn/back0', `--url=${edges.map(it => `http://127.0.0.1:${it.http}`)}`)),
  ];
  const feed = new Copy();
  load.push(repeat(20, async () => { const answer = await feed.readPage(edge()); if (answer.status === 409) { say(`the feed ends with ${answer.text}`); feed.stopped = answer.text; await until(600, () => !isLoaded); } }));
  const restart = async (node, isWiped) => { await node.kill(); if (isWiped) node.wipe(); await sleep(3000); await node.start().ready(); say(`${node.id} is back`); await sleep(3000); };
  await sleep(15000);
  await cluster.add('b1', 'store').start().ready();
  const shardsOfB = async () => (await cluster.admin('GET', 'status')).body?.groups.filter(it => it.home === 'b' && /shard/i.test(it.kind) && it.leader && it.hosts.length).map(it => String(it.id));
  const two = await until(90, async () => { const found = await shardsOfB(); return found?.length === 2 && found; }, "the new store's shard");
  for (let round = 0; round < 4; round++) {
    await tenure('move-shares', ...round % 2 ? [...two].reverse() : two, '0-1023', at(a));
    await sleep(4000);
    if (round === 1) await restart(c, IS_ROUGH);
    if (round === 0 && IS_ROUGH) {
      c.isPaused = c.child.kill('SIGSTOP');
      await sleep(12000);
      c.isPaused = !c.child.kill('SIGCONT');
      await sleep(5000);
    }
    if (round === 2 && IS_ROUGH) {
      cluster.cut(c, [a, b, cluster.b1]);
      c.isPaused = true;
      await sleep(13000);
      cluster.heal();
      c.isPaused = false;
      await sleep(5000);
    }
  }
  await cluster.drain(cluster.b1, 60);
  await restart(a);
  isLoaded = false;
  const ended = Date.now();
  await Promise.all(load);
  say(`${Object.values(steps).flat().length} steps and ${moves} moves`);
  if (feed.stopped) defect(`the feed ends with ${feed.stopped}`);
  const stop = await feed.catchUp(b);
  if (stop) defect(`the feed stops with ${stop.text}`);
  await sleep(3000);
  for (const node of cluster.nodes) await node.kill();
  mirror();
  say((await tenure('restore', MIRROR, '--verify-only')).output.trim());

  const sent = new Map();
  for (const line of feed.lines) for (const event of line.events ?? []) {
    if (event.startsWith('sent')) sent.set(event.slice(5), 0);
    else if (event.startsWith('got') && sent.get(event.slice(4)) !== 0) defect(`the feed has message ${event} twice, or before it was sent`);
    else if (event.startsWith('got')) sent.set(event.slice(4), 1);
  }
  for (const name of names.filter(it => !it.startsWith('back'))) {
    if (feed.lines.filter(it => it.object === `barn/${name}`).flatMap(it => it.events ?? []).join() !== steps[name].map((_, n) => n + 1).join()) defect(`the feed lacks events of ${name}`);
  }
  function requireAllowed(name, count, millis) {
    const least = steps[name].filter(it => it.acknowledged < millis - SKEW_MS - 1).length, most = steps[name].filter(it => it.sent <= millis + SKEW_MS + 1).length;
    if (count < least || count > most) defect(`at ${new Date(millis).toISOString()}, ${name} has ${count} steps, and not ${least} to ${most}`);
  }
  const within = time => Date.parse(time) > began + 3000 && Date.parse(time) < ended, payments = feed.lines.filter(it => /barn\/(p|back)/.test(it.object) && within(it.time));
  const bases = filesIn(MIRROR).map(it => /bases\/(....)(..)(..)T(..)(..)(..\.\d+)Z/.exec(it)).filter(Boolean).map(([, y, m, d, h, n, s]) => `${y}-${m}-${d}T${h}:${n}:${s}Z`).filter(within);
  say(`${bases.length} bases, and ${feed.lines.length} lines`);
  const someTime = i => [() => payments[any(payments.length)].time, () => timeOf(nanosOf(bases[any(bases.length)]) + BigInt(any(2) * any(2e9))), () => new Date(began + 3000 + any(ended - began - 3000)).toISOString()][i % 3]();
  let done = 0;
  await together(3, async () => {
    while (done < MOMENTS) {
      const time = someTime(done++), { copy, refusal } = await tryExport(MIRROR, `--at=${time}`);
      if (refusal) defect(refusal);
      const sum = payers.reduce((all, name) => all + (copy.get(`barn/${name}`, 'paid') ?? 0), 0);
      if (sum !== 0) defect(`at ${time}, a transaction is not whole: the sum is ${sum}`);
      const folder = `${copy.folder}/feed`;
      fs.mkdirSync(folder);
      fs.writeFileSync(`${folder}/export.json`, '{}');
      fs.writeFileSync(`${folder}/objects.jsonl`, feed.lines.filter(it => nanosOf(it.time) <= nanosOf(time)).map(it => JSON.stringify(it)).join('\n'));
      const differences = Copy.ofExport(folder).differences(copy).filter(it => !/^barn\/(p|back)/.test(it));
      if (differences.length) defect(`at ${time}, by the feed ${differences[0]}`);
      for (const name of names) {
        const count = copy.get(`barn/${name}`, 'count') ?? 0, file = copy.objects.get(`barn/${name}`)?.database;
        if (!name.startsWith('back')) requireAllowed(name, count, Date.parse(time));
        const rows = count && String(execFileSync('sqlite3', [file, 'PRAGMA integrity_check; SELECT max(n), count(*) FROM steps WHERE length(text) = n * 37 % 6000']));
        if (count && rows !== `ok\n${count}|${Math.min(count, 20)}\n`) defect(`at ${time}, ${name} has ${count} steps, and its database says ${rows}`);
        const size = [...copy.objects.get(`barn/${name}`)?.rows.keys() ?? []].filter(it => /^map\/./.test(it)).length;
        if (size !== Math.min(SHAPES[name][1], count < 211 ? count : count % 211 + 1)) defect(`at ${time}, ${name} has ${count} steps and ${size} entries`);
      }
      fs.rmSync(copy.folder, { recursive: true });
    }
  });

  const sumOf = async field => (await together(PAYERS, i => must(read(a, `barn/p${i}/state`)))).reduce((sum, it) => sum + it[field], 0);
  for (let round = 0; round < 3; round++) {
    const time = someTime(round);
    for (const node of cluster.nodes) { await node.kill(); fs.rmSync(node.data, { recursive: true, force: true }); }
    for (const node of edges) node.start({ flags: [...FLAGS, '--await-restore'] });
    await mustRun('restore', MIRROR, `--at=${time}`, '--replace', '--patience=90s', at(a));
    await Promise.all(edges.map(node => node.ready()));
    for (const field of ['posted', 'paid', 'armed']) if (!await until(40, async () => await sumOf(field) === 0)) defect(`restored to ${time}, '${field}' adds up to ${await sumOf(field)}`);
    const listed = (await must(request(a, 'GET', '/v1/admin/objects/barn?limit=100'))).names;
    await Promise.all(names.filter(it => !it.startsWith('back')).map(async name => {
      const { count } = await must(read(a, `barn/${name}/state`));
      requireAllowed(name, count, Date.parse(time));
      if (count && !listed.includes(name)) defect(`restored to ${time}, ${name} is not listed`);
      for (let n = Math.max(1, count - 150); n <= Math.min(count + 2, steps[name].length); n++) {
        const again = await call(`${name}/step`, { bytes: SHAPES[name][0], keys: SHAPES[name][1] }, steps[name][n - 1].key);
        if (again.body !== n) defect(`restored to ${count} steps of ${name} at ${time}, the repeat of step ${n} gets ${show(again)}`);
      }
    }));
  }
  return `${MOMENTS} moments and three restored clusters fit a record of ${feed.lines.length} changes, ${bases.length} bases and ${moves} moves`;
}, 900);
