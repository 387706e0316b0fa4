// Writes over HTTP, sockets, calls and messages while wall clocks differ, jump and drift, and nodes are paused and killed. With --old, one node runs OLD_TREE; --calm has only the clocks' faults.
// Should: no write is lost, doubled, out of its socket's order, or applied after `applied: "no"`.
const { execFileSync } = require('child_process'), fs = require('fs'), { randomUUID } = require('crypto');
const { check, defect, tmp, sleep, until, together, say, Cluster, THREE_NODES, jar, request, write, read, must } = require('./lib');
const { npm } = require('./lib/yjs');

const pick = list => list[Math.floor(Math.random() * list.length)], has = flag => process.argv.includes(flag);

check(async () => {
  const WebSocket = npm('ws'), old = process.env.OLD_TREE;
  execFileSync('cc', ['-shared', '-fPIC', '-o', `${tmp}/clock.so`, `${__dirname}/lib/wall-clock.c`, '-ldl']);
  const cluster = await Cluster.start({}, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Tape.java', has('--old') ? old : '.')], relayed: has('--slow') }), { nodes } = cluster;
  const setClock = (node, millis, flag = 'r+') => fs.writeFileSync(`${node.data}.ahead`, new BigInt64Array([BigInt(node.ahead = millis)]), { flag });
  const start = node => node.start({ tree: has('--old') && node.id === 'c' ? old : '.', env: { LD_PRELOAD: `${tmp}/clock.so`, AHEAD_FILE: `${node.data}.ahead` } }).ready();
  for (const [id, roles] of Object.entries(THREE_NODES)) setClock(cluster.add(id, roles), 0, 'w');
  await Promise.all(nodes.map(start));
  for (const i of [0, 1, 2]) await must(write(nodes[i], `tape/p${i}/pass`, { mark: 'first' }));
  if (has('--slow')) cluster.bytesPerSecond = 60000;

  const sent = new Map(), codes = {};
  let isOver = false, slowest = 0, marks = 0;
  function note(tape) {
    const mark = `${++marks}`, call = { tape }, began = Date.now();
    sent.set(mark, call);
    return [mark, (place, error) => {
      Object.assign(call, { place, isRefused: error?.applied === 'no' });
      codes[place ? 'ok' : error?.code] = (codes[place ? 'ok' : error?.code] ?? 0) + 1;
      if (error?.code && has('--calm')) say(`${tape}: ${JSON.stringify(error)} after ${Date.now() - began} ms`);
      slowest = Math.max(slowest, Date.now() - began);
    }];
  }
  const overHttp = together(6, async i => {
    for (; !isOver; await sleep(40)) {
      const tape = i < 2 ? `p${pick([0, 1, 2])}` : i < 5 ? `h${pick([0, 1, 2, 3, 4, 5])}` : `n${marks >> 6}`, [mark, answered] = note(tape);
      const { status, body } = await request(pick(nodes), 'POST', `/v1/objects/tape/${tape}/${i < 2 ? 'pass' : 'add'}`, { body: JSON.stringify({ mark }), headers: i % 2 ? { 'Idempotency-Key': randomUUID() } : {} });
      answered(status === 200 ? body : undefined, body);
    }
  });
  const overSockets = together(6, async i => {
    for (; !isOver; await sleep(300)) {
      const tape = `s${i % 2}`, socket = new WebSocket(`ws://127.0.0.1:${nodes[i % 3].http}/v1/objects/tape/${tape}`).on('error', () => {}), open = new Map(), id = randomUUID();
      socket.on('message', text => { const frame = JSON.parse(text); open.get(frame.id)?.(frame.value, frame.error); open.delete(frame.id); });
      for (; !isOver && socket.readyState < 2; await sleep(60)) {
        if (socket.readyState !== 1 || open.size > 20) continue;
        const [mark, answered] = note(tape);
        open.set(+mark, answered);
        sent.get(mark).socket = id;
        socket.send(JSON.stringify({ t: 'call', id: +mark, method: 'add', args: { mark } }));
      }
      await until(11, () => !open.size || socket.readyState > 1);
    }
  });
  const clocks = together(3, async i => {
    while (!isOver) {
      setClock(nodes[i], pick([0, 900, 1100, 1600, 5000, 9400, 9990, 11000, 60000, 600000]) * pick([1, -1]));
      const drift = pick([0, 0, 50, -50, -100]);
      for (let left = pick([3, 10, 50]); left > 0; left--, await sleep(100)) setClock(nodes[i], nodes[i].ahead + drift);
    }
  });
  for (const end = Date.now() + 70000; Date.now() < end;) {
    await sleep(8000);
    if (has('--calm')) continue;
    const node = pick(nodes), fault = pick(['SIGSTOP', 'SIGKILL', 'SIGTERM']);
    say(`${fault} to ${node.id}`);
    if (fault === 'SIGSTOP') { node.child.kill(fault); await sleep(pick([3000, 11000])); node.child.kill('SIGCONT'); }
    else { await node.kill(fault); await start(node); }
  }
  isOver = true;
  await Promise.all([overHttp, overSockets, clocks]);
  cluster.bytesPerSecond = 0;
  say(`${JSON.stringify(codes)}, the slowest in ${slowest} ms`);

  async function contents(tape) {
    const all = [];
    for (let page; (page = await must(read(cluster.a, `tape/${tape}/page?after=${all.length}`))).length;) all.push(...page);
    if (new Set(all).size < all.length) defect(`${tape} has a mark twice`);
    return all;
  }
  for (const tape of new Set([...sent.values()].map(call => call.tape))) {
    const all = await contents(tape), latest = {};
    for (const [mark, call] of sent) if (call.tape === tape && call.place && all[call.place - 1] !== mark) defect(`${tape} has lost mark ${mark}`);
    for (const mark of tape[0] === 'p' ? [...all, ...await contents(`${tape}-called`)] : all) {
      const { isRefused, socket } = sent.get(mark) ?? {};
      if (isRefused) defect(`mark ${mark} of ${tape} was refused and applied`);
      if (socket && latest[socket] > +mark) defect(`mark ${mark} of ${tape} is out of order`);
      latest[socket] = +mark;
    }
    if (tape[0] === 'p' && !await until(30, async () => `${await contents(`${tape}-sent`)}` === `${all}`)) defect(`the messages of ${tape} have not all come in order`);
  }
  return `${sent.size} writes are in order`;
});
