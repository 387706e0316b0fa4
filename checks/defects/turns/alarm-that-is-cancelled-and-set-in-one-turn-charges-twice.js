// Happens: an alarm has charged, and waits after an uncaught timeout. One turn cancels it and sets it to its own time. It takes effect once, and charges twice.
// Should: docs/messages.md, arguably: "an alarm that is set again to its own time is still the same". (With --control the turn only sets it.)
const { check, defect, control, sleep, until, start, write, read, must } = require('./lib/club');
check(async () => {
  const { a, b } = await start(), lines = name => must(read(a, `club/${name}/lines`));
  await must(write(b, 'club/x-books/work', { millis: 0 }));
  const busy = write(b, 'club/x-books/work', { millis: 3000 });
  await sleep(200);
  await must(write(a, 'club/x-club/plan', { cancelsFirst: !control }));
  await until(10, async () => (await lines('x-bank')).length, 'the charge');
  await must(write(a, 'club/x-club/plan', { cancelsFirst: !control }));
  await busy;
  await until(20, async () => (await lines('x-club')).length, 'the alarm');
  await sleep(2000);
  const rung = await lines('x-club'), paid = await lines('x-bank');
  if (paid.length !== rung.length) defect(`the alarm took effect ${rung.length} times, and charged ${paid.length} times`);
  return `it rang and charged ${paid.length} times`;
});
