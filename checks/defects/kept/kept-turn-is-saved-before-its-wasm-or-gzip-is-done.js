// Happens: a kept instance's turn empties a cell, awaits WebAssembly.instantiate or a gzip stream of an earlier turn, and then fills another cell. Only the first half is saved, and an unrelated read fails with 500.
// Should: "a turn lasts until the work that it has started is done". With --control, the same turns await crypto.subtle. This needs the package registry.
const { check, defect, control, say, sleep, Cluster, THREE_NODES, SMALL, write, read, must, build } = require('./lib');

const FORMS = { again: 'an async timer that first sets another timer', void: 'a timer whose callback does not return the promise', unawaited: 'a method that does not await it' };

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [await build('savers.ts')] }), lost = [];
  for (const work of control ? ['hash'] : ['wasm', 'gzip']) for (const how in FORMS) {
    const saver = `saver/${work}-${how}`;
    await must(write(a, `${saver}/open`));
    await must(write(a, `${saver}/edit`, { work, how }));
    let answer;
    for (let i = 0; i < 4; i++) {
      await sleep(300);
      answer = await read(a, `${saver}/state`);
      if (answer.status !== 200) say(`a read gets ${answer.status}: ${answer.body?.detail}`);
    }
    const { draft, saved } = await must(answer);
    if (draft + saved !== 7) lost.push(`${work} in ${FORMS[how]}`);
  }
  if (lost.length) defect(`an acknowledged value is in neither cell after ${lost.join('; ')}`);
  return 'every value is in one of the two cells';
});
