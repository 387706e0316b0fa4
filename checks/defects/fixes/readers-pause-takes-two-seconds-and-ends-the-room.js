// Happens: a kept room has a loop that awaits sleep(100), and a module has an interval. Each sleep(100) of a reader's message then takes 2.1 s. Three of them pass the turn's limit: the process ends with all its instances, and their sockets close.
// Should: the message takes 0.3 s, as it does for a writer and in 0.4.0. With --control the reader sleeps for 101 ms. This needs the package registry.
const { check, defect, control, say, sleep, until, THREE_NODES, SMALL, secured, token, bearer, call, build, source, raw } = require('./lib');

check(async () => {
  const { a } = await secured(THREE_NODES, { ...SMALL, apps: [await build(source('tickers.ts'))] }), room = 'ticker/one', wrong = [];
  await call(a, `${room}/ping`);
  const writer = await raw(a, room, bearer(token('ann', `write:${room}`))), reader = await raw(a, room, bearer(token('bob', `read:${room}`)));
  writer.send('hello');
  await until(10, () => reader.got.includes('hello'), 'the first message');
  for (const [who, socket, frames] of [['writer', writer, 3], ['reader', reader, 1], ['reader', reader, 3]]) {
    const began = Date.now();
    socket.got.length = 0;
    socket.send(`replay ${frames} ${control ? 101 : 100}`);
    await until(20, () => socket.got.includes('replayed') || socket.closed);
    const millis = Date.now() - began;
    await sleep(500);
    const outcome = `${frames} pauses of the ${who} took ${millis} ms, and the writer's socket is ${writer.closed ? `closed with ${writer.closed}` : 'open'}`;
    say(outcome);
    if (millis > 2000 * frames || writer.closed) wrong.push(outcome);
  }
  if (wrong.length) defect(wrong.join('; '));
  return 'the pauses took their time';
});
