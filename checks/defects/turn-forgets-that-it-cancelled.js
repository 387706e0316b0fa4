// Happens: a turn's call times out, so it cancels with a second call, and its owner crashes. The next attempt is told that the first call succeeded, never makes the second,
// and saves "booked" for a seat that it has cancelled. Should: an attempt that follows one which acted on a timeout is given that timeout too.
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, jar, write, read, must, show } = require('./lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '1g', apps: [await jar('Booker.java')] });
  const status = name => must(read(b, `booker/${name}/status`));
  for (const name of ['alarm', 'client', 'warm']) {
    await must(write(a, `booker/${name}/create`));
    await must(write(b, `booker/${name}-seat/create`));
  }
  await must(write(a, 'booker/warm/book'));

  const pending = write(b, 'booker/client/book', {}, { seconds: 60 });
  await must(write(a, 'booker/alarm/byAlarm', { alarm: 'book', millis: 0 }));
  await sleep(2300); // the seats are being cancelled
  if (!control) await a.kill().then(() => say('a has crashed'));
  const answer = await pending;
  await until(45, async () => await status('alarm') !== 'new', 'the alarm to take effect');

  const found = [];
  for (const name of ['alarm', 'client']) {
    const [own, seat] = [await status(name), await status(`${name}-seat`)];
    if (own !== seat) found.push(`the ${name}'s turn saved "${own}", and its seat is "${seat}"`);
  }
  if (found.length) defect(`${found.join('; ')}. The client got ${answer.status} ${show(answer)}`);
  return 'each turn agrees with its seat';
});
