// Happens: a turn makes one call, to an object that it chooses by now(), and its owner crashes while it waits. The next attempt reads a later time and calls another object, so both are charged,
// and the turn succeeds without knowing of the first. Should: a further attempt sees the first attempt's readings, and its one call applies once.
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, jar, write, read, must, show } = require('./lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '1g', apps: [await jar('Biller.java')] });
  const how = control ? 'deadline-far' : 'deadline-soon', counts = name => must(read(b, `biller/${name}/counts`));
  for (const name of ['alarm', 'client', 'warm']) {
    await must(write(a, `biller/${name}/create`));
    for (const account of ['account', 'late']) await must(write(b, `biller/${name}-${account}/create`));
  }
  await must(write(a, 'biller/warm/bill', { how }));

  await Promise.all([must(write(a, 'biller/alarm/billFromNow', { how })), must(write(a, 'biller/client/create'))]);
  const pending = write(b, 'biller/client/bill', { how }, { seconds: 60 });
  await sleep(1500);
  await a.kill();
  say('a has crashed');
  const answer = await pending;
  await until(45, async () => (await counts('alarm')).finished, 'the alarm to take effect');

  const found = [];
  for (const name of ['alarm', 'client']) {
    const [inTime, late] = [(await counts(`${name}-account`)).charges, (await counts(`${name}-late`)).charges];
    if (inTime + late !== 1) found.push(`the ${name}'s turn finished ${(await counts(name)).finished} time, and charged ${inTime} in time and ${late} late`);
  }
  if (found.length) defect(`${found.join('; ')}. The client got ${answer.status} ${show(answer)}`);
  return 'each turn charged one account once';
});
