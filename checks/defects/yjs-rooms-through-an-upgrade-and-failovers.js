// Happens: nothing wrong so far. Editors type, paste and work offline in rooms that are old, new, empty or deleted and begun again, while nodes are upgraded, killed and paused.
// Should: every edit reaches every copy, and no socket is closed for good or told of a deletion. (TREE_0AF4BC01 is a built checkout of 0af4bc01. Without it, no upgrade is tried.)
const { check, defect, sleep, until, say, together, Cluster, THREE_NODES, request, must } = require('./lib');
const { editor } = require('./lib/yjs');

const OLD = process.env.TREE_0AF4BC01 ?? '.';

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { tree: OLD, flags: ['--partitions', '3'], heap: '512m' }), { a, b, c, nodes } = cluster;
  const editors = [], closes = {};
  let isTyping = true, edits = 0;
  const work = async (it, pastes) => {
    for (let i = 1; isTyping; i++, edits++, await sleep(40)) {
      const mark = `<${it.doc.clientID}.${i}>`;
      it.doc.getMap('marks').set(mark, 1);
      it.text.insert(0, pastes && i % 300 === 1 ? 'p'.repeat(i % 900 === 1 ? 900000 : 70000) : mark);
      if (i % 7 === 0) it.text.delete(0, Math.floor(it.text.length / 2));
      if (i % 250 === 0) { it.provider.disconnect(); setTimeout(() => it.provider.connect(), 1500); }
    }
  };
  const use = async (room, pastes) => {
    const copies = await Promise.all(nodes.map(node => editor(node, room)));
    for (const [i, it] of copies.entries()) {
      editors.push(Object.assign(it, { room }));
      it.provider.on('connection-close', event => { if (event) { const why = `${event.code} ${event.reason}`; if (event.code >= 4400) say(`${room} at ${nodes[i].id}: ${why}`); closes[why] = (closes[why] ?? 0) + 1; } });
      work(it, pastes && i === 0);
    }
  };
  const fillAndDelete = async room => {
    const first = await editor(a, room), witness = await editor(b, room);
    for (let i = 0; i < 5; i++, await sleep(50)) first.text.insert(0, 'gone');
    await until(20, () => witness.text.length === 20, 'the text to arrive');
    for (const it of [first, witness]) it.provider.destroy();
    await must(request(c, 'DELETE', `/v1/admin/objects/yjs/${room}`));
  };
  const addRooms = async stage => {
    await together(3, async i => { if (i) await fillAndDelete(`${stage}${i}`); await use(`${stage}${i}`, i === 2); });
    say(`${stage}: ${edits} edits so far, closes ${JSON.stringify(closes)}`);
  };

  await addRooms('old');
  await fillAndDelete('later');
  for (const node of nodes) {
    await sleep(3000);
    say(`${node.id} is upgraded`);
    await node.kill(node === b ? 'SIGTERM' : 'SIGKILL');
    await node.start({ tree: '.' }).ready();
    if (node !== b) await addRooms(`after-${node.id}-`);
  }
  await use('later');
  await fillAndDelete('idle');
  const idle = await editor(a, 'idle');
  idle.provider.on('connection-close', event => closes[`idle ${event?.code} ${event?.reason}`] = 1);
  for (const node of [b, c]) { node.child.kill('SIGSTOP'); await sleep(5000); node.child.kill('SIGCONT'); await sleep(4000); }
  idle.doc.getMap('marks').set('late', 1);
  editors.push(Object.assign(idle, { room: 'idle' }));
  isTyping = false;
  await sleep(4000);

  for (const room of new Set(editors.map(it => it.room))) {
    const copies = [...editors.filter(it => it.room === room), await editor(b, room)];
    const view = it => `${it.doc.getMap('marks').size} ${it.text}`;
    if (!await until(30, () => new Set(copies.map(view)).size === 1)) defect(`the copies of ${room} have ${copies.map(it => it.doc.getMap('marks').size)} marks; closes ${JSON.stringify(closes)}`);
  }
  say(`closes ${JSON.stringify(closes)}`);
  const wrong = Object.keys(closes).find(why => /\b44\d\d |deleted/.test(why));
  if (wrong) defect(`a socket was closed with ${wrong}`);
  return `${edits} edits reached every copy`;
});
