// Happens: a kept instance's method hashes and checks side by side, and throws Rejected before it has written. The client gets 409, but the other branch goes on in the next call's turn, and its write is saved.
// Should: a turn that throws saves nothing, and a refusal with applied "no" never takes effect. With --control, the same class does not keep its instance. This needs the package registry.
const { check, defect, control, say, sleep, Cluster, THREE_NODES, SMALL, write, read, must, build } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [await build('galleries.ts')] }), gallery = `${control ? 'gallery' : 'kept-gallery'}/main`;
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
