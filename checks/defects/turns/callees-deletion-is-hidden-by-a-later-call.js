// Happens: with no fault, a turn calls a method that deletes its object silently, and then one that adds an item and emits. No subscriber gets a reset, live or resuming, so all keep the deleted items.
// Should: "the deletion takes an event number, and every subscriber gets a reset", as does "one that resumes from before the deletion". (With --control two turns make the two calls.)
const path = require('path');
const { check, defect, control, sleep, until, say, Cluster, THREE_NODES, jar, write, read, must, connect } = require('./lib');

const ROUNDS = 3;
const frames = socket => socket.text.match(/\{"t":"(?!presence)[^{}]*\}/g).join(' ');

check(async () => {
  const { a, b, c } = await Cluster.start(THREE_NODES, { apps: [await jar(path.join(__dirname, 'types/Todo.java'))] });
  let untold = 0;
  for (let round = 0; round < ROUNDS; round++) {
    const list = `list${round}`;
    for (const item of ['old1', 'old2']) await must(write(a, `todo/${list}/add`, { item }));
    const live = await connect(b, `todo/${list}?after=2`);
    if (control) await must(write(a, 'todo/boss/wipeOther', { list }));
    await must(write(a, `todo/boss/${control ? 'addToOther' : 'renewOther'}`, { list, item: 'new' }));
    const resumed = await connect(c, `todo/${list}?after=2`);
    await until(20, () => [live, resumed].every(it => /"new"|"reset"/.test(it.text)), 'the event');
    await sleep(1000);
    say(`the list is [${await must(read(a, `todo/${list}/items`))}]; live: ${frames(live)}; resumed: ${frames(resumed)}`);
    untold += [live, resumed].filter(it => !it.text.includes('"reset"')).length;
  }
  if (untold) defect(`${untold} of ${2 * ROUNDS} subscribers were never told of the deletion, and show old1, old2 and new`);
  return 'every subscriber got a reset';
});
