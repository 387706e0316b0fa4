// Happens: a turn clears 1,024 maps, which is within the limit. Its commit copies the object's cache once for each, on the host's loop, so its other objects wait, and on busy cores lose their leases.
// Should: the turn holds up only its own object.
const { check, defect, control, say, sleep, Cluster, THREE_NODES, jar, write, must, show } = require('./lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '2g', apps: [await jar('Shelves.java'), await jar('Basket.java')] }), { a } = cluster;
  const epoch = async () => (await must(cluster.admin('GET', 'objects/basket/bystander'))).epoch;
  let longest = 0;
  (async () => {
    for (;; await sleep(30)) {
      const began = Date.now();
      await write(a, 'basket/bystander/add', { item: 'tea' });
      longest = Math.max(longest, Date.now() - began);
    }
  })();
  await sleep(5000);

  const first = await epoch();
  await must(write(a, 'shelves/x/fill'));
  longest = 0;
  const answers = await Promise.all([0, 1024, 0, 1024].map(from => write(a, `shelves/x/${control ? 'remove' : 'clear'}`, { from, count: 1024 }, { seconds: 30 })));
  await sleep(1000);
  say(`the turns got ${answers.map(show)}, and another object waited for ${longest} ms`);
  if (await epoch() > first) defect(`another object of the host lost its lease, and waited for ${longest} ms`);
  if (longest > 500) defect(`another object of the host waited for ${longest} ms`);
  return 'the other object was not held up';
});
