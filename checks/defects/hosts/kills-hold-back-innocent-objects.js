// Happens: nothing. This is the control for holds: hosts get kill -9 nine times, while objects are in turns and in a long effect.
// Should: nothing is held back, every write applies once, and none waits for over 10 s.
const { check, defect, say, sleep, until, together, write, must } = require('./lib');
const { start, holds, keepBusy } = require('./lib/hazards');

check(async () => {
  const cluster = await start(), edge = cluster.a9, stop = await keepBusy(edge, 4);
  await together(3, i => must(write(edge, `hazard/waits${i}/effect`, { how: 'PT20M' })));
  for (let round = 1; round <= 9; round++) {
    await sleep(4000);
    const host = await until(10, async () => (await must(cluster.admin('GET', 'objects/hazard/busy0'))).owner, 'an owner');
    await cluster[host].kill();
    await sleep(3000);
    await cluster[host].start().ready();
    say(`${host} was killed, and is back`);
    const named = await holds(edge);
    if (named.length) defect(`after ${round} kills: ${named}`);
  }
  const longest = await stop();
  if (longest > 10000) defect(`a write waited ${longest} ms`);
  return `nothing was held back, and the longest wait was ${longest} ms`;
});
