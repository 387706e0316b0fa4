// Happens: nothing so far. Hundreds of objects send to two, and turns clear hundreds of maps, while objects move and nodes die and pause.
// Should: each message applies once and in order, and the maps match a model. Further arguments are options for the nodes.
const { check, defect, control, say, sleep, together, until, Cluster, THREE_NODES, jar, request, write, read, must, show } = require('./lib');

const SECONDS = Number(process.env.LOAD_SECONDS ?? 100), SENDERS = 400, TRAYS = ['in0', 'in1'];
const below = n => Math.floor(Math.random() * n), pick = list => list[below(list.length)];
const javaHash = text => { let hash = 0; for (let i = 0; i < text.length; i++) hash = Math.imul(hash, 31) + text.charCodeAt(i) | 0; return hash; };
const senderName = i => `s${i}${i % 5 ? '' : 'x'.repeat(150)}`;

function anyStep() {
  const op = below(60) ? pick(['put', 'put', 'clear', 'clear', 'read']) : 'delete';
  return { op, from: below(1000), count: pick(op === 'read' ? [1, 20, 100] : [1, 5, 100, 400, 900]), stride: pick([1, 1, 3, 7, 999]), key: pick(['a', 'b', 'c', '']), pad: pick([0, 0, 100]) };
}

/** What Cabinet.java should answer. */
const apply = (drawers, steps, tag) => steps.flatMap(({ op, from, count, stride, key }) => {
  const run = Array.from({ length: count }, (_, i) => drawers[(from + i * stride) % 1000]);
  if (op === 'read') return javaHash(run.map(it => `${[...it.keys()].sort().map(k => k + it.get(k)).join('')},`).join(''));
  for (const drawer of op === 'delete' ? drawers : run) if (op === 'put') drawer.set(key, tag); else drawer.clear();
  return [];
});

check(async () => {
  const flags = ['--partitions', '1', ...process.argv.slice(2).filter(it => it !== '--control')];
  const cluster = await Cluster.start(THREE_NODES, { flags, apps: [await jar('Tray.java'), await jar('Cabinet.java')] });
  const end = Date.now() + SECONDS * 1000, sent = new Map(), call = (what, args) => write(pick(cluster.nodes), what, args, { seconds: 120 });
  let tags = 0;

  const senders = together(40, async worker => {
    for (; Date.now() < end; await sleep(below(300))) {
      const from = senderName(worker + 40 * below(SENDERS / 40)), to = pick(TRAYS), count = 1 + below(3), total = (sent.get(`${from} ${to}`) ?? 0) + count;
      const answer = await must(call(`tray/${from}/post`, { to, count }));
      if (answer !== total) defect(`${from} has sent ${answer} messages, not ${total}`);
      sent.set(`${from} ${to}`, total);
    }
  });

  const cabinets = together(3, async i => {
    const drawers = Array.from({ length: 1000 }, () => new Map());
    let turn = 0;
    const round = async turns => {
      const answers = await Promise.all(turns.map(async it => ({ ...it, answer: await call(`cabinet/c${i}/run`, it) })));
      for (const { fails, answer } of answers) if (answer.status !== (fails ? 409 : 200)) throw new Error(`a turn got ${show(answer)} ${answer.text}`);
      for (const { steps, tag, answer: { body } } of answers.filter(it => !it.fails).sort((x, y) => x.answer.body.turn - y.answer.body.turn)) {
        const wanted = apply(drawers, steps, tag);
        if (body.turn !== ++turn || `${wanted}` !== `${body.hashes}`) defect(`turn ${turn} of c${i} gave ${JSON.stringify(body)}, not ${wanted}: ${JSON.stringify(steps)}`);
      }
    };
    const readAll = () => round([{ steps: [{ op: 'read', from: 0, count: 1000, stride: 1, key: '', pad: 0 }], tag: 'all', fails: false }]);
    for (; Date.now() < end; await sleep(below(8) ? 100 : 2500)) {
      await round(Array.from({ length: 1 + below(3) }, () => ({ steps: Array.from({ length: 1 + below(5) }, anyStep), tag: `t${tags++}`, fails: !below(8) })));
      if (!below(6)) await readAll();
    }
    return readAll;
  });

  const moves = (async () => {
    for (; !control && Date.now() < end; await sleep(1500)) {
      const object = pick([...TRAYS.map(it => `tray/${it}`), `cabinet/c${below(3)}`]);
      request(pick(cluster.nodes), 'POST', `/v1/admin/objects/${object}/move`, { body: JSON.stringify({ home: pick(['a', 'b', 'c']) }), headers: { 'Content-Type': 'application/json' } });
    }
  })();

  for (await sleep(15000); !control && Date.now() < end - 10000; await sleep(8000)) {
    const node = pick(cluster.nodes), fault = pick(['kill', 'pause', 'stutter']);
    say(`${fault} ${node.id}`);
    if (fault === 'kill') { await node.kill(); await node.start().ready(); continue; }
    for (const ms of fault === 'pause' ? [6000] : Array(8).fill(400)) { node.child.kill('SIGSTOP'); await sleep(ms); node.child.kill('SIGCONT'); await sleep(200); }
  }
  const [readers] = await Promise.all([cabinets, senders, moves]);
  if (!control) {
    say('kill all');
    await Promise.all(cluster.nodes.map(async node => { await node.kill(); await node.start().ready(); }));
  }
  await Promise.all(readers.map(readAll => readAll()));

  const refusedOf = total => Math.floor((total + 4) / 7), reportOf = name => must(read(cluster.a, `tray/${name}/report`, { seconds: 60 }));
  let messages = 0;
  for (const to of TRAYS) {
    const channels = [...sent].filter(([key]) => key.endsWith(` ${to}`)).map(([key, total]) => [key.split(' ')[0], total]);
    const wanted = channels.reduce((sum, [, total]) => sum + total - refusedOf(total), 0);
    await until(70, async () => (await read(cluster.a, `tray/${to}/taken`)).body >= wanted);
    const { taken, last, wrong } = await reportOf(to);
    if (Object.keys(wrong).length || taken !== wanted) defect(`${to} took ${taken} of ${wanted}, and these out of turn: ${JSON.stringify(wrong).slice(0, 500)}`);
    for (const [from, total] of channels) if (last[from] !== total - (total % 7 === 3)) defect(`${to} has ${last[from]} as the last of ${total} from ${from}`);
    messages += wanted;
  }
  await together(SENDERS, async i => {
    const from = senderName(i), wanted = TRAYS.reduce((sum, to) => sum + refusedOf(sent.get(`${from} ${to}`) ?? 0), 0);
    let counts;
    await until(30, async () => (counts = Object.values((await reportOf(from)).bounced)).length >= wanted);
    if (counts.length !== wanted || counts.some(it => it !== 1)) defect(`${from} heard of refusals ${counts} times, where there were ${wanted}`);
  });
  return `${messages} messages applied once and in order, and ${tags} turns on maps matched the model`;
});
