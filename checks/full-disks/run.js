// Fills one store's disk and then all three under load, crashes the stores while they are full, and makes room again.
// Each disk is a small tmpfs, so run it in a mount namespace of its own, from the product's root:
//
//   unshare --map-root-user --mount node checks/full-disks/run.js
const { execFileSync, spawnSync } = require('child_process'), fs = require('fs'), path = require('path'), { randomBytes } = require('crypto');
const { check, defect, tmp, say, sleep, together, Cluster, STORES_APART, request, read, must, newKey, show } = require('../defects/lib');

const OBJECTS = 8;

check(async () => {
  const disks = ['a1', 'b1', 'c1'].map(id => path.join(tmp, id));
  for (const disk of disks) {
    fs.mkdirSync(disk);
    execFileSync('mount', ['-t', 'tmpfs', '-o', 'size=600m', 'none', disk]);
  }
  const cluster = await Cluster.start(STORES_APART, { flags: ['--partitions', '1'], heap: '384m' });
  const { a, a1, b1, c1 } = cluster, stores = [a1, b1, c1];
  const ballast = store => path.join(store.data, 'ballast');
  const fill = (store, spareBytes) => {
    spawnSync('dd', ['if=/dev/zero', `of=${ballast(store)}`, 'bs=1M']);
    fs.truncateSync(ballast(store), fs.statSync(ballast(store)).size - spareBytes);
  };

  // Each writer counts, and repeats a call under one key until it is acknowledged. So every total is known beforehand.
  let answers = {}, isOver = false;
  const totals = Array(OBJECTS).fill(0), values = [];
  const insist = async (call, args) => {
    for (const key = newKey(); ;) {
      const answer = await request(a, 'POST', `/v1/objects/${call}`,
        { body: JSON.stringify(args), headers: { 'Content-Type': 'application/json', 'Idempotency-Key': key }, timeout: 17_000 });
      if (answer.status !== 200 && !answer.body?.retryable) defect(`a write got ${show(answer)}`);
      const kind = answer.status === 200 ? 200 : `${show(answer)}, applied: ${answer.body?.applied} (${answer.body?.detail})`;
      answers[kind] = (answers[kind] ?? 0) + 1;
      if (answer.status === 200) return answer.body;
      await sleep(100);
    }
  };
  const writers = together(OBJECTS, async i => {
    while (!isOver) {
      const total = await insist(`counter/n${i}/add`, { by: 1 });
      if (total !== ++totals[i]) defect(`counter n${i} says ${JSON.stringify(total)} after ${totals[i]} calls`);
      const value = randomBytes(20_000).toString('base64');
      await insist(`register/r${i}/set`, { value });
      values[i] = value;
      await sleep(150);
    }
  });
  const watch = async (seconds, what) => {
    answers = {};
    await sleep(seconds * 1000);
    say(`${what}: ${JSON.stringify(answers)}`);
    const status = spawnSync('./tenure', ['status', '--url', `http://127.0.0.1:${a.http}`], { encoding: 'utf8' });
    const lines = status.stdout.split('\n').filter(line => /space|full/i.test(line));
    say(`  status exits with ${status.status}: ${lines[0]?.trim().slice(0, 300) ?? 'no word of a full disk'}`);
    return { served: answers[200] ?? 0, isOk: status.status === 0, namesCause: lines.length > 0, tellsClients: Object.keys(answers).some(kind => /disk/.test(kind)) };
  };

  await watch(5, 'with room');
  fill(a1, 1 << 20);
  const one = await watch(35, 'one disk is full');
  const freeBytes = /^tenure_store_disk_free_bytes\S* (\S+)/m.exec((await request(a1, 'GET', '/metrics')).text)?.[1];
  say(`  a1 says that ${Number(freeBytes)} bytes are free`);
  for (const store of [b1, c1]) fill(store, 1 << 20);
  await watch(25, 'all disks fill up');
  const all = await watch(25, 'all disks are full');
  say(`  a read gets ${show(await request(a, 'GET', '/v1/objects/counter/n0/get', { timeout: 17_000 }))}`);
  for (const store of stores) await store.kill();
  for (const store of stores) store.start();
  await watch(20, 'the stores have crashed, and started on full disks');
  for (const store of stores) if (!store.alive) defect(`${store.id} does not run on a full disk: ${store.lastWords}`);

  for (const store of stores) fs.rmSync(ballast(store));
  const freedAt = Date.now();
  isOver = true;
  if (!await Promise.race([writers, sleep(60_000)])) defect('a minute after room was made, writes still fail');
  say(`room is made, and every writer is answered within ${Date.now() - freedAt} ms`);
  for (let i = 0; i < OBJECTS; i++) {
    if (await must(read(a, `counter/n${i}/get`)) !== totals[i]) defect(`counter n${i} has lost a write`);
    if (!JSON.stringify(await must(read(a, `register/r${i}/get`))).includes(values[i])) defect(`register r${i} has lost a write`);
  }
  for (const store of stores) await store.ready();
  execFileSync('umount', ['--lazy', ...disks]);
  if (!one.served) defect('one full disk stopped the writes');
  if ([one, all].some(seen => seen.isOk || !seen.namesCause)) defect('status did not say that a disk is full');
  if (!all.tellsClients) defect('no client was told that a disk is full');
  return `none of ${2 * totals.reduce((x, y) => x + y)} writes was lost or doubled`;
});
