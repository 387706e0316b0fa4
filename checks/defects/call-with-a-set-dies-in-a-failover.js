// Happens: a turn passes a constant Set.of(…) in a call, and its owner crashes while it waits. The next host's JVM lists that set in another order, so the call gets key_reused:
// an alarm never takes effect, a message comes back although its call was applied, and a client's retry fails. Should: equal arguments are the same call, and each turn finishes once.
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, jar, write, read, must, show } = require('./lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '1g', apps: [await jar('Biller.java')] });
  const how = control ? 'list' : 'set', counts = name => must(read(b, `biller/${name}/counts`));
  for (const name of ['alarm', 'message', 'message-receiver', 'client']) await must(write(a, `biller/${name}/create`));
  for (const name of ['alarm', 'message-receiver', 'client']) await must(write(b, `biller/${name}-account/create`));
  for (const name of ['warm', 'warm-account']) await must(write(name === 'warm' ? a : b, `biller/${name}/create`));
  await must(write(a, 'biller/warm/bill', { how }));

  const pending = write(b, 'biller/client/bill', { how }, { seconds: 60 });
  await Promise.all([must(write(a, 'biller/alarm/byAlarm', { how })), must(write(a, 'biller/message/byMessage', { how }))]);
  await sleep(1200);
  await a.kill();
  say('a has crashed');
  const answer = await pending;
  await until(45, async () => (await counts('alarm')).finished && (await counts('message-receiver')).finished);

  const found = [];
  for (const name of ['alarm', 'message-receiver', 'client']) {
    const { finished } = await counts(name), { charges } = await counts(`${name}-account`);
    if (finished !== 1 || charges !== 1) found.push(`${name}: finished ${finished} times, charged ${charges} times`);
  }
  if (found.length) defect(`${found.join('; ')}. The alarm's ${await must(read(b, 'biller/alarm/lastFailure'))}, ${(await counts('message')).returned} message came back, and the client got ${show(answer)}`);
  return 'each turn finished once, and charged once';
});
