// Happens: in the tldraw example, one change touches each of 40,000 small records, within all of its size limits. The turn takes over 5 s, everybody is thrown out, and the author's client sends it again until the room is quarantined.
// Should: the change is saved, or only its author is refused. (With --control it is made in steps of 1,000.) This needs the package registry.
const { check, defect, control, until, request } = require('./lib'), { startDrawings, viewer, photo } = require('../connect/lib/tldraw');

const COUNT = 40000, STEP = control ? 1000 : COUNT;

check(async () => {
  const { a, b } = await startDrawings(), ann = await viewer(a), bob = await viewer(b), records = Array.from({ length: COUNT }, (_, i) => photo(i, 3));
  for (let i = 0; i < COUNT; i += 2000) {
    ann.store.put(records.slice(i, i + 2000));
    await until(30, () => bob.store.has(records[i + 1999].id), 'records to be saved');
  }
  for (let i = 0; i < COUNT && !ann.error; i += STEP) {
    ann.store.put(records.slice(i, i + STEP).map(it => ({ ...it, props: { ...it.props, w: 4001 } })));
    if (await until(40, () => bob.store.get(records[i + STEP - 1].id).props.w === 4001 || ann.error)) continue;
    const { status, body } = await request(a, 'GET', '/v1/http/drawing/lobby/');
    defect(`the change is neither saved nor refused in 40 s, another viewer was thrown out ${bob.losses} times, and the room answers ${status} ${body?.detail}`);
  }
  return `the change is ${ann.error ? 'refused' : 'saved'}, and another viewer was thrown out ${bob.losses} times`;
});
