// Happens: a reader's message renews a waiting debounce, and then awaits a module's batcher, or a pause as long as the debounce of a bound method. The debounce runs in that turn and fails, and the writer's edit is gone.
// Should: the debounce waits for a turn of its own, since it is like a timer that was waiting. With --control the sender is a writer. This needs the package registry.
const { check, defect, control, say, sleep, until, THREE_NODES, SMALL, secured, token, bearer, call, build, source, raw } = require('./lib');

check(async () => {
  const { a } = await secured(THREE_NODES, { ...SMALL, apps: [await build(source('readers-rooms.ts'))] }), wrong = [];
  for (const [first, text, isRight] of [['edit', 'lookBatched', (_, saved) => saved === 'x'], ['editBound', 'lookBound', (_, saved) => saved === 'x']]) {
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
  return 'the edits were saved';
});
