// Happens: a kept room saves its edits once it has been quiet for a second, and every message puts that off. After a writer's edit a reader moves its cursor a few times. The last timer has lost the right to write, so it fails: the instance ends, every socket closes with 1012, and the edit that all have seen is gone.
// Should: a reader's timer may write "if it is set beside or in place of such a timer" (docs/instances.md), so no edit is dropped and no socket closed. (With --control the reader sends one message.) This needs the package registry.
const { check, defect, control, say, sleep, THREE_NODES, SMALL, secured, token, bearer, call, build, jar, source, raw } = require('./lib');

check(async () => {
  const { a } = await secured(THREE_NODES, { ...SMALL, apps: await Promise.all([jar(source('Pad.java')), build(source('pad.ts'))]) }), wrong = [];
  for (const room of ['pad/p', 'sheet/p']) {
    const writer = await raw(a, room, bearer(token('ann', `write:${room}`))), reader = await raw(a, room, bearer(token('bob', `read:${room}`)));
    writer.send('an edit');
    for (let i = 0; i < (control ? 1 : 4); i++) { await sleep(400); reader.send('cursor'); }
    await sleep(3000);
    const saved = (await call(a, `${room}/saved`)).text, outcome = `${room} has saved ${saved}, and the writer's socket is ${writer.closed ? `closed with ${writer.closed}` : 'open'}`;
    say(outcome);
    if (!reader.got.includes('an edit')) throw new Error('the edit did not arrive');
    if (saved !== '["an edit"]' || writer.closed) wrong.push(outcome);
  }
  if (wrong.length) defect(wrong.join('; '));
  return 'the edit was saved';
});
