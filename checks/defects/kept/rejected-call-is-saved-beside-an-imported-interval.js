// Happens: some module of the project has called setInterval of "node:timers" as it loaded. No kept turn then waits for its work: a call gets 409 with applied "no", and its write is saved by the next call's turn.
// Should: a turn lasts until the work that it has started is done, and a refused call never takes effect. With --control the module uses the global setInterval. This needs the package registry.
const { check, defect, control, say, sleep, Cluster, THREE_NODES, SMALL, write, read, must, build } = require('./lib');

check(async () => {
  const edit = text => `${control ? '' : 'import { setInterval } from "node:timers";\n'}${text}\nsetInterval(() => {}, 60_000);\n`;
  const { a } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [await build('galleries.ts', { edit })] }), gallery = 'kept-gallery/main';
  await must(write(a, `${gallery}/add`, { title: 'fine', picture: 'x' }));
  for (let i = 0; i < 10; i++) {
    const { status, body, text } = await write(a, `${gallery}/add`, { title: `rude ${i}`, picture: `${i}`.repeat(900_000) });
    if (status !== 409 || body.applied !== 'no') throw new Error(`a rude title got ${status} ${text}`);
    await sleep(200);
    const visit = await write(a, `${gallery}/visit`);
    if (visit.status !== 200) say(`a visit gets ${visit.status}: ${visit.body?.detail}`);
  }
  const saved = (await must(read(a, `${gallery}/titles`))).filter(title => title !== 'fine');
  if (saved.length) defect(`${saved.length} of 10 calls that got 409 with applied "no" are saved: ${saved.sort().join(', ')}`);
  return 'no refused call is saved';
});
