// Happens: two editors make the same word bold at once. A viewer's Yjs tidies the spare format marks away by itself. onEdit runs for that and refuses it, before the room finds that it is no edit. The kept instance has ended by then, with its timers and all that waited in its fields.
// Should: such deletions "change nothing, so no client is refused for them" (docs/yjs.md), and the instance goes on. (With --control there is no viewer.) This needs the package registry.
const { check, defect, control, say, sleep, Cluster, THREE_NODES, SMALL, build, source, editor, read, must } = require('./lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [await build(source('viewers.ts'))] }), lost = [];
  for (const room of ['x', 'y', 'z']) {
    const ann = await editor(a, 'essay', room), bob = await editor(b, 'essay', room), viewer = control || await editor(a, 'essay', room, { role: 'viewer' });
    ann.text.insert(0, 'hello world');
    await sleep(3000);
    // The editors' own tidying is held up, as by a slower link.
    for (const each of [ann, bob]) { each.text.format(0, 5, { bold: true }); each.provider.ws.pause(); }
    await sleep(3500);
    const saved = await must(read(a, `essay/${room}/saved`));
    say(`the room has counted ${saved} of 3 edits, and the viewer was closed with [${viewer.closes ?? ''}]`);
    if (saved < 3) lost.push(saved);
  }
  if (lost.length) defect(`the rooms saved counts of ${lost} for 3 edits`);
  return 'all edits were counted';
});
