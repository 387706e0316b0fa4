// Happens: a message's turn calls a @ReadOnly method independently three times. Each call returns randomId(), and all three are equal.
// Should: docs/objects.md: randomId() gives a new UUID. (With --control a client calls the same method.)
const { check, defect, control, until, start, write, read, must } = require('./lib/club');
check(async () => {
  const { a } = await start(), lines = () => must(read(a, 'club/x-club/lines'));
  await must(write(a, 'club/x-bank/work', { millis: 0 }));
  await must(write(a, control ? 'club/x-club/draw' : 'club/x-sender/drawLater'));
  await until(20, async () => (await lines()).length, 'the ids');
  const ids = await lines();
  if (new Set(ids).size !== 3) defect(`three calls got ${ids.join(', ')}`);
  return 'the three ids differ';
});
