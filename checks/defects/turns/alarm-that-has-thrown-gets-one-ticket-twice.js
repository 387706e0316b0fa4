// Happens: an alarm throws once. In its next attempt a callee draws a ticket independently and is late, and the alarm's own independent call gets the same ticket and is never applied.
// Should: they are two calls, so the tickets are 1 and 2. (With --control the alarm does not throw first.)
const path = require('path');
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

const ROUNDS = 5;

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar(path.join(__dirname, 'types/Stall.java'))] });
  for (let i = 0; i < 5; i++) await must(write(a, `stall/warm${i}-shop/askToTimeCalls`, { calls: 2, millis: 0, inFinally: false }));

  let wrong = 0, played = 0;
  for (let round = 0; round < ROUNDS; round++) {
    if (control) await must(write(a, `stall/r${round}-attempts/next`));
    await must(write(a, `stall/r${round}-shop/plan`, { job: 'order' }));
    await until(30, async () => (await must(read(a, `stall/r${round}-shop/lines`))).length, 'the alarm');
    const tickets = await must(read(a, `stall/r${round}-audit/lines`)), count = await must(read(a, `stall/r${round}-ids/count`));
    say(`tickets handed out: ${tickets.join(', ')}; the counter is at ${count}`);
    if (tickets.length !== 2) continue; // a cold supplier is late before it draws
    played++;
    wrong += parseInt(tickets[0]) === parseInt(tickets[1]);
  }
  if (wrong) defect(`in ${wrong} of ${played} rounds two calls of next() returned the same ticket`);
  if (!played) throw new Error("the supplier never drew a ticket");
  return 'each call got a ticket of its own';
});
