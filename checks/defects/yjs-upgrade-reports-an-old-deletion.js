// Happens: a room was once deleted, and has been in use again since. During an upgrade from d105f5d5 it moves from an old host to a new one, and its editors are closed for good with 4404.
// Should: 4404 is only for a deletion after the socket joined. (OLD is a built checkout of d105f5d5. --control: the rooms were never deleted.)
const { check, defect, control, sleep, until, together, Cluster, THREE_NODES, request, must } = require('./lib');
const { editor } = require('./lib/yjs');

const ROOMS = 4;

check(async () => {
  if (!process.env.OLD) throw new Error('set OLD to a built checkout of d105f5d5');
  const { a, b, c } = await Cluster.start(THREE_NODES, { tree: process.env.OLD, flags: ['--partitions', '1'], heap: '512m' });
  const upgrade = async node => { await node.kill('SIGTERM'); await node.start({ tree: '.' }).ready(); await sleep(3000); };
  const write = async (room, text) => {
    const [author, witness] = await together(2, () => editor(a, room));
    author.text.insert(0, text);
    await until(20, () => witness.text.toString().startsWith(text), 'the text to arrive');
    for (const it of [author, witness]) it.provider.destroy();
  };
  await together(ROOMS, async i => {
    await write(`paper${i}`, 'a first draft');
    if (!control) await must(request(a, 'DELETE', `/v1/admin/objects/yjs/paper${i}`));
    await write(`paper${i}`, 'a new beginning');
  });

  await upgrade(b);
  await upgrade(c);
  const closes = [];
  await together(ROOMS, async i => {
    const { provider, text } = await editor(b, `paper${i}`);
    const typing = setInterval(() => text.insert(0, 'x'), 500);
    provider.on('connection-close', event => { if (event?.code >= 4400) { closes.push(event); provider.shouldConnect = false; clearInterval(typing); } });
  });
  await sleep(2000);
  await upgrade(a);
  if (closes.length) defect(`${closes.length} of ${ROOMS} editors were closed with ${closes[0].code}: ${closes[0].reason}, although that was before they came`);
  return 'the editors went on through the upgrade';
});
