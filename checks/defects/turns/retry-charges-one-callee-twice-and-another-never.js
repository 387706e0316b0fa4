// Happens: two callees make the same independent call, whose method goes by callingObject(). In the first attempt ann is busy, and bob pays. In the retry ann gets bob's receipt and never pays, and bob pays again.
//   With --set nothing is caught: the turn walks a Set, and its host is killed half way.
// Should: promises 5 and 38: each pays once. (With --control ann is not busy, or no host is killed.)
const { check, defect, control, say, sleep, until, start, once, write, read, must, newKey, show } = require('./lib/club');
check(async () => {
  const cluster = await start(), { a, b } = cluster, key = newKey(), isSet = process.argv.includes('--set');
  const members = isSet ? ['ann', 'bob', 'cy', 'dee', 'eve', 'flo', 'gus', 'hal', 'ida', 'jo', 'kim', 'lou'] : ['ann', 'bob'], call = `club/x-club/${isSet ? 'collectSet' : 'collect'}`;
  await must(write(a, 'club/x-club/work', { millis: 0 }));
  for (const name of [...members, 'bank', 'books']) await must(write(b, `club/x-${name}/work`, { millis: 0 }));
  const paid = () => must(read(b, 'club/x-bank/lines'));
  const busy = [write(b, 'club/x-books/work', { millis: 4600 }), !isSet && !control && write(b, 'club/x-ann/work', { millis: 3300 })];
  await sleep(300);
  const first = once(b, call, { members }, key);
  if (isSet && !control) {
    await until(10, async () => (await paid()).length === members.length / 2, 'half of the fees');
    await a.kill();
  }
  say(`the first attempt: ${show(await first)}`);
  await Promise.all(busy);
  say(`the retry: ${show(await write(b, call, { members }, { key }))}`);
  const lines = await paid();
  if (members.some(it => lines.filter(line => line.startsWith(it)).length !== 1)) defect(`one request, and the bank has: ${lines.sort().join('; ')}`);
  return 'each paid once';
});
