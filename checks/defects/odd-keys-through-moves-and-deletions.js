#!/usr/bin/env node
// Writes under keys of every shape are repeated early and late, while their objects are moved, deleted and released, and nodes are frozen, cut off and restarted.
// Each must apply at most once, keep its first answer for the window, and send its messages exactly once and in order. SEED picks among FAULTS, which may also name `pile-up`.
const { randomUUID } = require('crypto');
const { check, defect, control, sleep, together, until, say, Cluster, THREE_NODES, jar, request, read, must, newKey } = require('./lib');

const WINDOW = 20000, OBJECTS = 8, SECONDS = Number(process.env.SECONDS_OF_LOAD ?? 130);
const FAULTS = (process.env.FAULTS ?? 'freeze,freeze,cut,partial,SIGKILL,SIGTERM').split(',');
let seed = Number(process.env.SEED ?? 1);
const dice = n => (seed = (seed * 48271 + 11) % 2147483647) % n, pick = list => list[Math.floor(Math.random() * list.length)];
const KEYS = [() => ({ key: randomUUID() }), () => ({ key: newKey().toUpperCase() }),
  ...[0, 0, 3000, 15000, 25000, 70000, 86400000, -8000, -17000].map(ahead => () => ({ key: newKey(Date.now() + ahead), ahead }))];

check(async () => {
  const flags = [`--key-window=${WINDOW / 1000}s`, '--idle-release=1s', '--checkpoint-bytes=1000000', '--shards-per-store=2', ...process.env.FLAGS?.split(' ') ?? []];
  const cluster = await Cluster.start(THREE_NODES, { apps: [await jar('Cellar.java')], flags, relayed: true }), { nodes } = cluster;
  const ops = [], wrong = [], pending = [], adminDeletes = Array(OBJECTS).fill(0), counts = {};
  const count = what => counts[what] = (counts[what] ?? 0) + 1;
  let isOver = false;

  async function attempt(op) {
    const answer = await request(pick(nodes), op.verb ?? 'POST', op.path, { body: op.body, headers: { 'Content-Type': 'application/json', 'Idempotency-Key': op.key } });
    const code = answer.body?.code;
    count(code ?? answer.status);
    op.mayHaveApplied ||= answer.body?.applied !== 'no' && !answer.text.includes('ECONNREFUSED');
    if (answer.status === 200 || code === 'rejected') {
      op.first ??= answer.text;
      op.isAcknowledged = answer.status === 200;
      op.answeredAt ??= Date.now();
      if (op.first !== answer.text) wrong.push(`${op.id} under ${op.key} got ${op.first} and then ${answer.text}`);
    } else if (code === 'key_expired') {
      if (Date.now() < op.began + Math.min(0, op.ahead ?? 0) + WINDOW - 200) wrong.push(`${op.key} expired ${Date.now() - op.began} ms after its first use`);
    } else if (answer.status && !answer.body?.retryable && !answer.text.includes('key is older')) {
      wrong.push(`${op.id} ${op.path} under ${op.key} got ${answer.text}`);
    }
    return answer.status && !answer.body?.retryable;
  }

  async function send(op) {
    ops.push(op);
    const insist = () => until(60, () => attempt(op));
    await Promise.all([insist(), Math.random() < 0.2 && insist()]);
    for (const after of [1000, 8000, 35000]) pending.push(sleep(Math.random() * after).then(() => attempt(op)));
  }

  function newOperation() {
    const object = Math.floor(Math.random() * OBJECTS), id = `w${ops.length}`, witness = `witness-${object}`, roll = Math.random();
    const op = { id, object, began: Date.now(), ...pick(KEYS)() }, call = (name, method, args) => ({ ...op, path: `/v1/objects/cellar/${name}/${method}`, body: JSON.stringify(args) });
    if (roll < 0.03 && object % 2) return adminDeletes[object]++, { ...op, verb: 'DELETE', path: `/v1/admin/objects/cellar/c${object}`, isSilent: true };
    if (roll < 0.08) return { ...call(`c${object}`, 'refuse', { id, witness }), isSilent: true };
    if (roll < 0.25) return call(`relay-${pick([0, 1, 2])}`, 'relay', { to: `c${object}`, id, witness, millis: pick([30, 300, 3000]) });
    const bounces = Math.random() < 0.15;
    return { ...call(`c${object}`, 'put', { id, witness, bytes: pick([0, 0, 0, 300, 40000]), deletes: Math.random() < 0.05, bounces }), bounces };
  }

  /** One node is away for long enough to lose its vote, if FLAGS has a short --shrink-after. The others stop or freeze as it leaves or returns. */
  async function pileUp(first, [second, third]) {
    const restart = async (node, away) => { await node.kill(dice(2) ? 'SIGKILL' : 'SIGTERM'); await sleep(away); node.start(); };
    const away = 3000 + dice(8000), alsoThird = dice(3);
    await Promise.all([restart(first, away), sleep(dice(away + 8000)).then(() => restart(second, dice(3000))), sleep(dice(away + 8000)).then(async () => {
      if (alsoThird === 1) await restart(third, dice(3000));
      if (alsoThird === 2) { third.child.kill('SIGSTOP'); await sleep(1000 + dice(5000)); third.child.kill('SIGCONT'); }
    })]);
    let waits;
    const isHealed = async () => (waits = await Promise.all(nodes.map(node => request(node, 'GET', '/readyz', { timeout: 2000 })))).every(it => it.status === 200);
    if (!await until(75, isHealed)) defect(`75 s after the last start, /readyz says ${waits.map(it => it.text).join(' | ')}`);
  }

  const writers = together(8, async () => { while (!isOver) await Promise.all([Promise.race([pending[pending.push(send(newOperation())) - 1], sleep(3000)]), sleep(400)]); });
  const movers = together(control ? 0 : 3, async () => {
    for (; !isOver; await sleep(Math.random() * 1200)) {
      const n = Math.floor(Math.random() * OBJECTS), name = pick([`c${n}`, `c${n}`, `witness-${n}`, `relay-${n % 3}`]);
      count(`move ${(await request(pick(nodes), 'POST', `/v1/admin/objects/cellar/${name}/move`, { body: JSON.stringify({ home: pick(nodes).id }), timeout: 5000 })).status}`);
    }
  });
  for (const end = Date.now() + SECONDS * 1000; Date.now() < end;) {
    await sleep(3000 + dice(5000));
    const node = nodes[dice(3)], others = nodes.filter(it => it !== node), kind = control ? '' : FAULTS[dice(FAULTS.length)];
    say(`${kind} ${node.id}`);
    if (kind === 'freeze') { node.child.kill('SIGSTOP'); await sleep(1000 + dice(3000)); node.child.kill('SIGCONT'); }
    if (kind === 'cut' || kind === 'partial') { cluster.cut(node, kind === 'cut' ? others : [others[dice(2)]]); await sleep(1000 + dice(5000)); cluster.heal(); }
    if (kind.startsWith('SIG')) { await node.kill(kind); await node.start().ready(); }
    if (kind === 'pile-up') await pileUp(node, dice(2) ? others : others.reverse());
    for (const it of nodes) if (!it.alive) defect(`${it.id} ended by itself: ${it.lastWords}`);
  }
  isOver = true;
  await Promise.all([writers, movers]);
  for (let done = -1; done < pending.length;) { done = pending.length; await Promise.all(pending); }

  for (let object = 0; object < OBJECTS; object++) {
    const own = ops.filter(op => op.object === object), byId = new Map(own.map(op => [op.id, op]));
    let notes;
    await until(20, async () => {
      notes = await must(read(nodes[0], `cellar/witness-${object}/all`));
      const has = start => notes.some(line => line.startsWith(start));
      return own.every(op => op.isSilent || (!op.isAcknowledged || has(`${op.id} `)) && (!op.bounces || !has(`${op.id} `) || notes.includes(`back ${op.id}`)));
    });
    const lines = notes.filter(line => !line.startsWith('back')), seen = new Map();
    let last, resets = 0, latestStart = 0;
    for (const line of lines) {
      const [id, n, before, deletes, , leftovers] = line.split(' '), op = byId.get(id);
      if (seen.has(id)) wrong.push(`${id} under ${op.key} applied twice: ${seen.get(id)} and ${line}`);
      seen.set(id, line);
      if (!op.mayHaveApplied) wrong.push(`${id} was applied, though every answer said no`);
      if (op.answeredAt < latestStart) wrong.push(`${id} was answered before an earlier write began`);
      latestStart = Math.max(latestStart, op.began);
      const isFresh = !last || last.deletes === 'true';
      if (n === '1' && !isFresh) resets++;
      if (leftovers || (n !== '1' && (isFresh || Number(n) !== Number(last.n) + 1 || before !== last.id))) wrong.push(`'${line}' follows ${JSON.stringify(last)}`);
      last = { id, n, deletes };
    }
    if (resets > adminDeletes[object]) wrong.push(`c${object} began anew ${resets} times, after ${adminDeletes[object]} deletions`);
    for (const op of own.filter(it => !it.isSilent)) {
      const backs = notes.filter(line => line === `back ${op.id}`).length;
      if (op.isAcknowledged && JSON.parse(op.first) !== seen.get(op.id)) wrong.push(`${op.first} was acknowledged, and the witness has ${seen.get(op.id)}`);
      if (backs !== (op.bounces && seen.has(op.id) ? 1 : 0)) wrong.push(`the refused message of ${op.id} came back ${backs} times`);
    }
  }
  say(JSON.stringify(counts));
  wrong.slice(0, 12).forEach(say);
  if (wrong.length) defect(`${wrong.length} breaches, the first: ${wrong[0]}`);
  return `${ops.length} operations, ${ops.filter(op => op.first).length} of them answered, agree with the witnesses`;
});
