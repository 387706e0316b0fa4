// Happens: a module has an idle setInterval. A kept instance's timer hashes, and then awaits a lock that an earlier callback holds while it pauses. That turn hangs for 5 s and ends the instance, its write is never made, and the third time quarantines the object.
// Should: the turn is saved where it awaits, and goes on in the other timer's turn, as it does without the module's interval (--control). This needs the package registry.
const { check, defect, control, say, sleep, Cluster, THREE_NODES, SMALL, write, read, build, show } = require('./lib');

check(async () => {
  const edit = text => text.replace('//MODULE', control ? '' : 'setInterval(() => {}, 60_000);');
  const { a } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [await build('lockers.ts', { edit })] });
  let saved;
  for (let round = 0; round < 3; round++) {
    for (const text of [`a${round}`, `b${round}`]) {
      await write(a, 'saver/s/note', { text });
      await sleep(50);
    }
    await sleep(1500);
    const began = Date.now();
    saved = await read(a, 'saver/s/saved');
    say(`a read takes ${Date.now() - began} ms, and gives ${show(saved)} ${saved.body?.detail ?? ''}`);
  }
  if (saved.body?.length !== 6) defect(`after six notes, a read gives ${show(saved)} ${saved.body?.detail ?? ''}`);
  return 'all six notes are saved';
});
