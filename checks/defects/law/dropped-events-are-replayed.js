// Happens: nothing known. An object drops its events, by itself and as a callee, while sockets are open at every edge. It then moves and fails over.
// Should: no later socket gets a dropped event, the open ones miss nothing, and a turn that throws drops nothing.
const { check, defect, say, sleep, Cluster, THREE_NODES, jar, request, write, must } = require('../lib');
const { socket } = require('../lib/dossiers');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions=1', '--warm-up=false'], apps: [await jar('Diary.java')], heap: '512m' }), { a, b, c } = cluster;
  const brief = frames => frames.map(JSON.parse).filter(it => it.t !== 'hello').map(it => it.t === 'reset' ? `reset:${it.seq}` : it.data).join(' ');
  // The steps of one turn, and what a socket that asks for everything should get after the first two events and that turn.
  const cases = {
    silent: ['drop', 'reset:2'], emitting: ['drop new', 'reset:2 new'], late: ['new drop', 'reset:2 new'], thrown: ['drop throw', 'one two'],
    deleted: ['drop delete new', 'reset:2 new'],
  };
  const wrong = [], expected = {}, open = {};
  for (const how of ['own', 'called', 'calling', 'twice']) for (const [name, [steps, replay]] of Object.entries(cases)) {
    const object = `${how}-${name}`;
    open[object] = await Promise.all([a, b].map(node => socket(node, `/v1/objects/diary/${object}?after=0`)));
    await must(write(a, `diary/${object}/run`, { steps: 'one two' }));
    const answer = await write(a, ...{
      own: [`diary/${object}/run`, { steps }], calling: [`diary/${object}/run`, { steps: `${steps} call` }],
      called: [`diary/boss-${object}/ask`, { other: object, turns: [steps] }], twice: [`diary/boss-${object}/ask`, { other: object, turns: [steps, 'count'] }],
    }[how]);
    if (answer.status !== (name === 'thrown' ? 409 : 200)) wrong.push(`${object}: ${answer.text}`);
    expected[object] = replay;
  }
  const judge = async (when, edges) => {
    const replays = await Promise.all(Object.keys(expected).flatMap(object => edges.map(async node => [object, node, await socket(node, `/v1/objects/diary/${object}?after=0`)])));
    await sleep(8000);
    for (const [object, node, { frames, ws }] of replays) {
      if (brief(frames) !== expected[object]) wrong.push(`${when}, ${object} at ${node.id} replays '${brief(frames)}'`);
      ws.close();
    }
    say(`${when}: ${wrong.length} wrong`);
  };
  await judge('at first', [a, b, c]);
  for (const [object, sockets] of Object.entries(open)) {
    const seen = sockets.map(it => brief(it.frames)), all = expected[object].endsWith('new') ? 'one two new' : 'one two';
    if (seen.some(it => it !== all)) wrong.push(`the open sockets of ${object} got ${seen.join(', and ')}`);
  }
  for (const object of Object.keys(expected)) await must(request(a, 'POST', `/v1/admin/objects/diary/${object}/move`, { body: '{"home":"c"}', timeout: 70000 }));
  await judge('after a move', [a, c]);
  await c.kill();
  for (const object of Object.keys(expected)) await must(write(a, `diary/${object}/run`, { steps: 'count' }));
  await judge('after a failover', [a, b]);
  if (wrong.length) defect(wrong.join('; '));
  return 'no dropped event came back';
});
