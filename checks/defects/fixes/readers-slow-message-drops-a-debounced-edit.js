// Happens: a kept room saves its edits from a timer that every message sets again. A reader's message does so, and then awaits something for longer than the timer's delay. The timer runs within the reader's turn, where it may not write: the instance ends, every socket closes with 1012, and the edit that all have seen is gone.
// Should: the timer gets a turn of its own, and saves the edit. The last case awaits a pause that is like one which the writer has left. (With --control the reader's message is quick.) This needs the package registry.
const { check, defect, control, say, sleep, until, THREE_NODES, SMALL, secured, token, bearer, call, build, source, raw } = require('./lib');

check(async () => {
  const { a } = await secured(THREE_NODES, { ...SMALL, apps: [await build(source('slow-pad.ts'))] }), wrong = [];
  for (const [way, millis] of [['replace', 800], ['refresh', 800], ['add', 800], ['replace', 700]]) {
    const room = `slow-pad/${way}${millis}`, message = `${way} ${control ? 10 : millis}`;
    const writer = await raw(a, room, bearer(token('ann', `write:${room}`))), reader = await raw(a, room, bearer(token('bob', `read:${room}`)));
    writer.send('edit');
    if (!await until(10, () => reader.got.includes('edit'))) throw new Error('the edit did not arrive');
    reader.send(message);
    await sleep(2200);
    const wasHeard = writer.got.includes(message), saved = (await call(a, `${room}/saved`)).text;
    const outcome = `${room} has saved ${saved}, the reader was ${wasHeard ? '' : 'not '}heard, and the writer's socket is ${writer.closed ? `closed with ${writer.closed}` : 'open'}`;
    say(outcome);
    if (saved !== '["edit"]' || writer.closed || !wasHeard) wrong.push(outcome);
  }
  if (wrong.length) defect(wrong.join('; '));
  return 'the edits were saved';
});
