// Should: a message that fails on an upgraded host while older nodes still run holds nothing up, outlasts a time with an older owner, and is a dead letter after the upgrade.
// It then times 10,000 more failures and their resend. (TREE_0AF4BC01 is a built checkout of 0af4bc01.)
const { check, defect, say, sleep, until, Cluster, THREE_NODES, jar, request, write, read, must } = require('./lib');

const FEW = 20, MANY = 10_000;

check(async () => {
  if (!process.env.TREE_0AF4BC01) throw new Error('set TREE_0AF4BC01 to a built checkout of 0af4bc01');
  const cluster = await Cluster.start(THREE_NODES, { tree: process.env.TREE_0AF4BC01, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Postman.java', process.env.TREE_0AF4BC01)] });
  const { a, b, c } = cluster, upgrade = async node => { await node.kill('SIGTERM'); await node.start({ tree: '.' }).ready(); };
  const owner = async () => (await request(b, 'GET', '/v1/admin/objects/postman/ann')).body?.owner;
  const count = async () => (await cluster.admin('GET', 'status')).body?.deadLetters?.count;
  const letters = 'objects/postman/ann/dead-letters';
  await must(write(a, 'postman/ann/open', {}));
  await upgrade(a);
  await until(90, async () => (await write(a, 'postman/ann/open', {})).status === 200 && await owner() === 'a', 'the upgraded host to own the sender');

  await must(write(a, 'postman/ann/post', { to: 'bob', count: FEW }));
  await sleep(5000);
  await must(write(a, 'postman/bob/open', {}));
  await must(write(a, 'postman/ann/post', { to: 'bob', count: 1 }));
  if (!await until(30, async () => (await read(a, 'postman/bob/parcels')).body?.length === 1)) defect('the next message was held up');
  await a.kill();
  await until(60, async () => ['b', 'c'].includes(await owner()), 'an older host to own the sender');
  await sleep(20_000); // An effect that merely failed would have used up its attempts by then.
  await a.start({ tree: '.' }).ready();
  for (const node of [b, c]) await upgrade(node);
  if (!await until(120, async () => await count() === FEW)) defect(`status counts ${await count()} of ${FEW} dead letters`);

  const timed = async (what, work) => { const began = Date.now(); await work(); say(`${what} took ${Date.now() - began} ms`); };
  await timed(`keeping ${MANY} failures`, async () => {
    await must(write(a, 'postman/ann/post', { to: 'cy', count: MANY }));
    await until(300, async () => (await cluster.admin('GET', `${letters}?limit=1`)).body?.count === FEW + MANY, 'the letters');
  });
  await must(write(a, 'postman/cy/open', {}));
  await timed('resending and delivering them', async () => {
    for (let ids = `1-${FEW + MANY}`; ids;) {
      const answer = await cluster.admin('POST', `${letters}/${ids}/resend`);
      if (answer.body?.retryable) await sleep(100); else ids = (await must(answer)).rest;
    }
    await until(120, async () => (await read(a, 'postman/cy/parcels')).body?.length >= MANY, 'the parcels');
  });
  const got = [(await must(read(a, 'postman/bob/parcels'))).length, (await must(read(a, 'postman/cy/parcels'))).length];
  if (got[0] !== FEW + 1 || got[1] !== MANY) defect(`the receivers have ${got.join(' and ')} parcels`);
  return 'every failed message was kept, and arrived once when it was resent';
});
