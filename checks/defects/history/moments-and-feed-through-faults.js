// Happens: nothing known. Writes, transactions and messages go on while objects and shares move, nodes fail, clocks differ by 0.8 s and the bucket fails. Needs SeaweedFS, named by WEED.
// Should: each moment is a state that the record allows, a feed has each change once and in order, and a restored cluster has each message once and knows each key.
const { execFileSync } = require('child_process');
const { check, defect, say, sleep, until, together, THREE_NODES, jar, request, write, read, must, newKey, show } = require('../lib');
const { FLAGS, tenure, mustRun, startWithClocks, Copy, tryExport, exportOf, at } = require('../lib/history');
const { startBucket } = require('../lib/bucket');

const SKEW_MS = 400, NOTERS = 4, PAYERS = 6, MOMENTS = 10, any = count => Math.floor(Math.random() * count);

check(async () => {
  const bucket = await startBucket(), place = [bucket.place, bucket.flag];
  const cluster = await startWithClocks(THREE_NODES, { flags: [...FLAGS, `--archive=${bucket.place}`, bucket.flag], apps: [await jar('Till.java')], heap: '512m' }, { a: SKEW_MS, b: -SKEW_MS });
  const { a, b, c } = cluster, edges = [a, b, c], edge = () => { const node = edges[any(3)]; return node.alive && !node.isPaused ? node : edge(); };
  const call = async (path, args, key = newKey()) => until(100, async () => { const answer = await write(edge(), `till/${path}`, args, { key, seconds: 5 }); return answer.status && !answer.body?.retryable && answer; }, path);
  const names = [...Array(NOTERS).keys()].map(i => `n${i}`), payers = [...Array(PAYERS).keys()].map(i => `p${i}`), notes = names.map(() => []);
  await together(PAYERS, i => must(write(edges[i % 3], `till/p${i}/credit`, { amount: 0 })));

  let isLoaded = true, moves = 0;
  const repeat = (pause, fn) => (async () => { for (; isLoaded; await sleep(pause)) await fn(); })(), feed = new Copy(), began = Date.now();
  const load = [
    ...names.map((name, i) => repeat(80, async () => {
      const note = { sent: Date.now(), key: newKey() }, n = notes[i].push(note), answer = await call(`${name}/note`, {}, note.key);
      note.acknowledged = Date.now();
      if (answer.body !== n) defect(`note ${n} of ${name} got ${show(answer)}`);
    })),
    ...['pay', 'pay', 'post', 'post'].map(method => repeat(30, () => { const from = any(PAYERS - 1); return call(`p${from}/${method}`, { to: `p${from + 1 + any(PAYERS - 1 - from)}`, amount: 1 + any(1000) }); })),
    repeat(300, () => call(`brief${any(3)}/${any(3) ? 'note' : 'close'}`)),
    repeat(700, async () => moves += (await request(edge(), 'POST', `/v1/admin/objects/till/${[...names, ...payers, 'brief0'][any(NOTERS + PAYERS + 1)]}/move`, { body: `{"home":"${'abc'[any(3)]}"}`, headers: { 'Content-Type': 'application/json' } })).status === 200),
    repeat(100, async () => { const answer = await feed.readPage(edge()); if (answer.status === 409) defect(`the feed ends with ${answer.text}`); }),
  ];
  const failing = async (fault, share, fn) => { Object.assign(bucket, { fault, share }); say(`the bucket: ${fault}`); await fn(); bucket.fault = undefined; };
  const restart = async (node, isWiped) => { await node.kill(); if (isWiped) node.wipe(); await sleep(3000); await node.start().ready(); say(`${node.id} is back`); await sleep(3000); };
  await sleep(5000);
  await failing('mute', 0.3, () => restart(a));
  await failing('error', 1, async () => {
    await cluster.add('b1', 'store').start().ready();
    const shardsOfB = async () => (await cluster.admin('GET', 'status')).body?.groups.filter(it => it.home === 'b' && /shard/i.test(it.kind) && it.leader && it.hosts.length).map(it => String(it.id));
    await until(60, async () => (await shardsOfB())?.length === 2, "the new store's shard");
    await tenure('move-shares', ...await shardsOfB(), '0-511', at(a));
    await restart(c, true);
  });
  await failing('reset', 0.3, async () => {
    b.isPaused = b.child.kill('SIGSTOP');
    await sleep(13000);
    b.isPaused = !b.child.kill('SIGCONT');
    await sleep(3000);
  });
  await cluster.drain(cluster.b1, 50);
  isLoaded = false;
  const ended = Date.now();
  await Promise.all(load);
  say(`${notes.flat().length} notes and ${moves} moves`);

  const sumOf = async field => (await together(PAYERS, i => must(read(a, `till/p${i}/state`)))).reduce((sum, it) => sum + it[field], 0);
  await until(40, async () => await sumOf('posted') === 0, 'the messages');
  await sleep(2000);
  const last = await exportOf(...place), fresh = new Copy();
  async function requireFinalState(copy, what) {
    const stop = await copy.catchUp(b);
    if (stop) defect(`${what} stops with ${stop.text}`);
    if (copy.differences(last).length) defect(`in ${what}, ${copy.differences(last)[0]}`);
  }
  for (const [copy, what] of [[feed, 'the feed that was followed'], [fresh, 'the feed from its start']]) {
    await requireFinalState(copy, what);
    for (const object of copy.objects.keys()) {
      if (copy.lines.filter(it => it.object === object).some((it, i, all) => i && it.sequence <= all[i - 1].sequence)) defect(`${what} has ${object} out of order`);
    }
    for (const [i, name] of names.entries()) {
      if (copy.lines.filter(it => it.object === `till/${name}`).flatMap(it => it.events ?? []).join() !== notes[i].map((_, n) => n + 1).join()) defect(`${what} lacks events of ${name}`);
    }
  }

  function requireAllowed(i, count, time) {
    const least = notes[i].filter(it => it.acknowledged < time - SKEW_MS).length, most = notes[i].filter(it => it.sent <= time + SKEW_MS).length;
    if (count < least || count > most) defect(`at ${new Date(time).toISOString()}, n${i} has ${count} notes, and not ${least} to ${most}`);
  }
  // Half of the moments are those of a change, where a transaction or a message is sure to be under way.
  const paymentsBetween = fresh.lines.filter(it => it.object.startsWith('till/p') && Date.parse(it.time) > began + 3000 && Date.parse(it.time) < ended);
  const someTime = i => i % 2 ? new Date(began + 3000 + any(ended - began - 3000)).toISOString() : paymentsBetween[any(paymentsBetween.length)].time;
  await together(2, async () => {
    for (let round = 0; round < MOMENTS / 2; round++) {
      const time = someTime(round), { copy, refusal } = await tryExport(...place, `--at=${time}`);
      if (refusal) defect(refusal);
      const sum = payers.reduce((all, name) => all + (copy.get(`till/${name}`, 'paid') ?? 0), 0);
      if (sum !== 0) defect(`at ${time}, a transaction is not whole: the tills add up to ${sum}`);
      for (const [i, name] of names.entries()) {
        const count = copy.get(`till/${name}`, 'count') ?? 0, file = copy.objects.get(`till/${name}`)?.database;
        requireAllowed(i, count, Date.parse(time));
        const rows = count && String(execFileSync('sqlite3', [file, 'PRAGMA integrity_check; SELECT max(n), count(*) FROM notes WHERE length(text) = n * 37 % 6000']));
        if (count && rows !== `ok\n${count}|${Math.min(count, 20)}\n`) defect(`at ${time}, ${name} has ${count} notes, and its database says ${rows}`);
      }
      await requireFinalState(copy, `the export of ${time} with its feed`);
    }
  });
  if ((await tenure('restore', ...place, '--verify-only')).output.match(/It has every moment/g)?.length !== 1) defect('the archive is not one sound stretch');

  const time = someTime(0);
  for (const node of cluster.nodes) { await node.kill(); node.wipe(); }
  for (const node of edges) node.start({ flags: [...cluster.flags, '--await-restore'] });
  await mustRun('restore', ...place, `--at=${time}`, '--replace', '--patience=90s', at(a));
  await Promise.all(edges.map(node => node.ready()));
  if (!await until(40, async () => await sumOf('posted') === 0)) defect(`restored to ${time}, the messages add up to ${await sumOf('posted')}`);
  if (await sumOf('paid') !== 0) defect(`restored to ${time}, the transactions add up to ${await sumOf('paid')}`);
  await together(NOTERS, async i => {
    const { count } = await must(read(a, `till/n${i}/state`));
    requireAllowed(i, count, Date.parse(time));
    for (let n = Math.max(1, count - 20); n <= Math.min(count + 2, notes[i].length); n++) {
      const again = await call(`n${i}/note`, {}, notes[i][n - 1].key);
      if (again.body !== n) defect(`restored to ${count} notes, the repeat of note ${n} gets ${show(again)}`);
    }
  });
  return `${MOMENTS} moments, their feeds and a restored cluster fit a record of ${fresh.lines.length} changes and ${moves} moves`;
}, 420);
