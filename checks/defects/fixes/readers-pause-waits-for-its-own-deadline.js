// Happens: a kept room has a loop that awaits sleep(100). A reader's sleep(100) then waits for each other timer of its message: it loses a race against 1 s, and three of them under a guard of 30 s end the instance and close its sockets.
// Should: the pauses take 100 ms, as in 0.4.0. With --control the sender is a writer. This needs the package registry.
const { check, defect, control, say, sleep, until, THREE_NODES, SMALL, secured, token, bearer, call, build, source, raw } = require('./lib');

check(async () => {
  const { a } = await secured(THREE_NODES, { ...SMALL, apps: [await build(source('readers-rooms.ts'))] }), wrong = [];
  for (const [first, text, isRight] of [['tick', 'deadline', it => /done/.test(it)], ['tick', 'mixed', it => /50,100,150/.test(it)], ['tick', 'guarded', it => it]]) {
    const room = `room/${text}`;
    await call(a, `${room}/saved`);
    const writer = await raw(a, room, bearer(token('ann', `write:${room}`)));
    const other = await raw(a, room, bearer(token('bob', `${control ? 'write' : 'read'}:${room}`)));
    writer.send(first);
    await until(10, () => writer.got.length, 'the first answer');
    other.send(text);
    await until(15, () => other.got.length || other.closed);
    await sleep(1500);
    const saved = (await call(a, `${room}/saved`)).body;
    const outcome = `${text}: the answer is "${other.got}", the writer's socket is ${writer.closed ? `closed with ${writer.closed}` : 'open'}, and "${saved}" is saved`;
    say(outcome);
    if (writer.closed || !isRight(String(other.got), saved)) wrong.push(outcome);
  }
  if (wrong.length) defect(wrong.join('; '));
  return 'the pauses took their time';
});
