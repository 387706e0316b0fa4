// Happens: a turn calls each member of a Set.of until one returns false, and its owner crashes. The next owner begins with another member, the rehearsal invents false, and the call is refused
// with key_reused: the alarm fails in every attempt, and the client gets a final 500. Should: the order of a set is no obstacle, and each member is called once.
const { check, defect, control, say, sleep, until, together, Cluster, THREE_NODES, jar, write, read, must, show } = require('./lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '1g', apps: [await jar('Payroll.java')] });
  const how = control ? 'all-whatever-they-say' : 'all-until-one-declines', get = (name, what) => must(read(b, `payroll/${name}/${what}`));
  const staffOf = (name, fn) => together(12, i => fn(`${name}-${i}s`));
  for (const name of ['alarm', 'client', 'warm']) {
    await must(write(a, `payroll/${name}/create`));
    await staffOf(name, it => must(write(b, `payroll/${it}/create`)));
  }
  await must(write(a, 'payroll/warm/runNow', { how }));
  for (const name of ['alarm', 'client']) await staffOf(name, it => must(write(b, `payroll/${it}/beSlowFor`, { millis: 1500 })));

  const first = await get('alarm', 'firstOfStaff');
  await must(write(a, 'payroll/alarm/begin', { how }));
  const pending = write(b, 'payroll/client/runNow', { how }, { seconds: 60 });
  await sleep(1000);
  await a.kill();
  say('a has crashed');
  const answer = await pending, rang = await until(45, async () => await get('alarm', 'status') === 'done'), found = [];
  say(`the owners begin with ${first}, and then ${await get('alarm', 'firstOfStaff')}`);
  if (first === await get('alarm', 'firstOfStaff')) throw new Error('both owners happen to list the set alike');
  if (!rang) found.push(`the alarm has not taken effect: ${await get('alarm', 'lastFailure')}`);
  if (answer.status !== 200) found.push(`the client got ${show(answer)}`);
  for (const name of ['alarm', 'client']) {
    const paid = await staffOf(name, it => get(it, 'payments'));
    if (paid.some(count => count !== 1)) found.push(`the ${name}'s turn paid ${paid.join()}`);
  }
  if (found.length) defect(found.join('; '));
  return 'each turn paid each member once';
});
