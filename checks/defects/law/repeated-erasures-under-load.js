// Happens: nothing known. With default settings, objects are erased one after another while others take keyed writes, and stores crash.
// Should: each erasure ends, its text is then in no file, and every other write has applied once.
const { check, defect, say, sleep, until, together, Cluster, THREE_NODES, request, write, read, must, show } = require('../lib');
const { search, listed } = require('../lib/search');

const ROUNDS = 8, PATIENCE_S = 60;

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions=1', '--warm-up=false'], heap: '512m' }), { a, b, c } = cluster;
  const counts = [0, 0, 0, 0];
  let isLoaded = true;
  const load = together(counts.length, async i => {
    for (; isLoaded; await sleep(50)) {
      const answer = await write(a, `counter/load-${i}/add`, { by: 1 }, { seconds: 60, ...i % 2 && { key: `order-${counts[i]}` } });
      if (answer.body !== ++counts[i]) defect(`addition ${counts[i]} got ${show(answer)}`);
    }
  });
  for (let i = 0; i < ROUNDS; i++) {
    await must(write(a, `register/person-${i}/set`, { value: `SECRET-${i}.` }));
    await must(write(a, `register/person-${i}/get`));
    const { round } = await must(request(a, 'POST', '/v1/admin/erasures', { body: JSON.stringify({ objects: [`register/person-${i}`] }) }));
    if (i % 3 === 2) {
      const victim = i % 2 ? b : c;
      await sleep(500 * i);
      await victim.kill();
      await victim.start().ready();
    }
    let status;
    if (!await until(PATIENCE_S, async () => (status = (await cluster.admin('GET', `erasures/${round}`)).body)?.waitingFor === null && !status.unreached.length)) {
      defect(`erasure ${i + 1} has not ended in ${PATIENCE_S} s: ${JSON.stringify(status)}`);
    }
    const left = search(/SECRET-\d+\./g, cluster.nodes);
    if (left.size) defect(`erasure ${i + 1} has ended, and left ${listed(left)}`);
    say(`erasure ${i + 1} has ended`);
  }
  isLoaded = false;
  await load;
  for (const [i, count] of counts.entries()) if (await must(read(b, `counter/load-${i}/get`)) !== count) defect(`counter ${i} is not ${count}`);
  return `${ROUNDS} erasures left nothing, and ${counts.reduce((x, y) => x + y)} writes applied once`;
});
