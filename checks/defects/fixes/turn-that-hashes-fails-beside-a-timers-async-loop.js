// Happens: a kept instance runs an async loop in a timer, which awaits a pause in each round. An async method awaits crypto.subtle and leaves a timer. Its turn then waits for the loop to end, and fails: the caller gets 500, the instance ends, and its sockets close.
// Should: "If a timer's callback awaits another timer, its turn is saved there" (docs/instances.md), so no other turn waits for it. (With --control the loop is not started.) This needs the package registry.
const { check, defect, control, sleep, Cluster, THREE_NODES, SMALL, build, source, raw, write, read, must, show } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [await build(source('async-timers.ts'))] });
  const socket = await raw(a, 'game/g');
  if (!control) await must(write(a, 'game/g/start'));
  await sleep(2500);
  const answer = await write(a, 'game/g/note', { text: 'hello' });
  await sleep(1500);
  const outcome = `the call got ${show(answer)} (${answer.body?.detail}), the notes are ${show(await read(a, 'game/g/notes'))}, and the socket is ${socket.closed ? `closed with ${socket.closed}` : 'open'}`;
  if (answer.status !== 200 || socket.closed) defect(outcome);
  return outcome;
});
