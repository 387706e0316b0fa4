// Random steps on cells, maps, logs and alarms are compared with a model, and chains of calls with what each link noted, while the usual faults and moves go on.
const { now, sleep, until } = require('../util'), { uuid7 } = require('../client'), { REGIONS } = require('../cluster');

const byBytes = (x, y) => Buffer.compare(Buffer.from(x), Buffer.from(y));
const javaHash = text => { let hash = 0; for (let i = 0; i < text.length; i++) hash = Math.imul(hash, 31) + text.charCodeAt(i) | 0; return hash; };
const emptyBox = () => ({ cells: ['', '', ''], maps: [new Map(), new Map(), new Map()], log: [], alarms: new Map() });

/** What Box.java should answer. */
function apply(box, { op, field, key, other, n, tag }) {
  const map = box.maps[field], value = `${tag}:${n}`, keys = test => [...map.keys()].filter(test).sort(byBytes);
  const brief = list => `${list.length}#${javaHash(list.map(it => `${it}=${map.get(it)},`).join(''))}`, tail = list => list.slice(Math.max(0, list.length - n));
  switch (op) {
    case 'set': box.cells[field] = value; break;
    case 'cell': return box.cells[field];
    case 'put': map.set(key, value); break;
    case 'fill': for (let i = 0; i < 150; i++) map.set(key + i, value); break;
    case 'remove': map.delete(key); break;
    case 'pop': for (const it of keys(it => byBytes(it, key) >= 0).slice(0, n)) map.delete(it); break;
    case 'get': return map.get(key) ?? null;
    case 'size': return map.size;
    case 'clear': map.clear(); break;
    case 'first': return brief(keys(it => byBytes(it, key) > 0).slice(0, n));
    case 'last': return brief(tail(keys(it => byBytes(it, key) < 0)));
    case 'between': return brief(tail(keys(it => byBytes(it, key) >= 0 && byBytes(it, other) < 0)));
    case 'prefix': return brief(keys(it => it.startsWith(key)));
    case 'append': return box.log.push(value) - 1;
    case 'tail': return tail(box.log.slice(-40));
    case 'alarm': box.alarms.set(key, n); break;
    case 'unalarm': box.alarms.delete(key); break;
    case 'when': return box.alarms.get(key) ?? null;
    case 'delete': Object.assign(box, emptyBox()); break;
  }
  return null;
}

module.exports = ({ cluster, client, load, dice, say, expect, call, during, usual, show }) => {
  const { pick, chance, below } = load.dice, run = uuid7().slice(-4);
  const READS = ['cell', 'get', 'get', 'first', 'last', 'between', 'prefix', 'tail', 'when'], WRITES = ['set', 'put', 'put', 'put', 'remove', 'pop', 'append', 'append', 'alarm', 'unalarm'];
  const anyKey = () => Array.from({ length: below(3) }, () => pick(['a', 'b', '1', '\0', 'é', '\uffff', '😀'])).join('') + (chance(0.3) ? below(150) : '');
  let tags = 0;

  function anyStep(mayWrite, isSmall) {
    const op = !mayWrite || chance(0.4) ? (chance(0.03) ? 'size' : pick(READS)) : chance(0.015) ? 'delete' : chance(0.04) ? 'clear' : chance(0.08) && !isSmall ? 'fill' : pick(WRITES);
    const n = !['set', 'put', 'append', 'fill'].includes(op) ? pick([0, 1, 2, 5, 33, 100]) : op === 'fill' ? pick([0, 30, 400]) : isSmall ? below(45) : pick([0, 20, 100, 3000, 3000, 20000, chance(0.1) ? 200000 : 1]);
    return { op, field: below(3), key: anyKey(), other: anyKey(), n, tag: (tags++).toString(36) };
  }

  async function admin(method, path, body) {
    for (const key = uuid7(), end = now() + 120000; ; await sleep(300)) {
      const answer = await client.request(pick(cluster.edges), method, `/v1/admin/objects/${path}`, { body, headers: method === 'DELETE' ? { 'Idempotency-Key': key } : {} });
      if (answer.status && !answer.body?.retryable || now() > end) return answer;
    }
  }
  const move = object => client.request(pick(cluster.edges), 'POST', `/v1/admin/objects/${object}/move`, { body: { home: pick(REGIONS) } });

  /** Several calls at once, which are then put in the order of their events. */
  async function round(box) {
    const calls = await Promise.all(Array.from({ length: 1 + below(10) }, async () => {
      const isWrite = chance(0.65), fails = isWrite && chance(0.1), steps = Array.from({ length: 1 + below(6) }, () => anyStep(isWrite, box.isSmall));
      await sleep(below(150));
      return { isWrite, fails, steps, answer: await call(`box/${box.name}/${isWrite ? 'run' : 'look'}`, isWrite ? { steps, fails } : { steps }) };
    }));
    const odd = calls.find(({ fails, answer }) => answer.status !== (fails ? 409 : 200));
    if (odd) { expect(6, false, `${box.name} got ${show(odd.answer)}`); return false; }
    for (const { isWrite, steps, answer: { body } } of calls.filter(it => !it.fails).sort((x, y) => x.answer.body.seq - y.answer.body.seq || y.isWrite - x.isWrite)) {
      box.seq += isWrite;
      expect(7, body.seq === box.seq, `${box.name} is at event ${body.seq}, not ${box.seq}`);
      const wanted = steps.map(step => apply(box, step)), wrong = wanted.findIndex((it, i) => JSON.stringify(it) !== JSON.stringify(body.results[i]));
      expect(39, wrong < 0, `${box.name} at ${body.seq}: ${show(steps[wrong])} gave ${show(body.results[wrong])}, not ${show(wanted[wrong])}`);
      if (wrong >= 0 || body.seq !== box.seq) return false;
      if (isWrite) box.isListed = steps.some(step => step.op === 'delete') ? undefined : true;
    }
    if (chance(0.03)) {
      if ((await admin('DELETE', `box/${box.name}`)).status !== 200) return false;
      Object.assign(box, emptyBox(), { isListed: false });
    }
    if (chance(0.1)) move(`box/${box.name}`);
    if (box.isListed !== undefined && chance(box.isListed ? 0.15 : 1)) {
      const { status, body } = await client.request(pick(cluster.edges), 'GET', `/v1/admin/objects/box?prefix=${box.name}`);
      if (status === 200) expect(36, body.names.filter(name => name === box.name).length === Number(box.isListed), `${box.name} should be listed: ${box.isListed}, but ${show(body)}`);
    }
    await sleep(chance(0.08) ? 3500 : below(200));
    return true;
  }

  const sagas = [], link = (level, i = below(8)) => `${run}-${level}-${i}`;
  async function beginSaga() {
    const kind = pick(['alarm', 'message', 'bounce', 'effect', 'plain']), first = link(0), receiver = link(1), id = `${kind}${tags++}`;
    const job = { id, path: [link(2), link(3)].slice(below(2)), waitMillis: pick([1500, 5000]), pad: 'p'.repeat(pick([0, 300, 20000])) };
    const answer = await call(`saga/${first}/begin`, { kind, job, receiver });
    if (answer.status === 200 && kind !== 'plain') sagas.push({ id, kind, first, receiver, sent: answer.body, chain: [kind === 'message' ? receiver : first, ...job.path] });
    if (chance(0.3)) call('saga/ticker/begin', { kind: 'plain', job: { ...job, pad: '' }, receiver });
    if (chance(0.3)) call(`saga/${link(1 + below(3))}/begin`, { kind: 'plain', job: { ...job, pad: '' }, receiver });
    if (chance(0.08)) move(`saga/${link(below(4))}`);
    await sleep(400 + below(800));
  }

  async function judgeSagas() {
    const notes = {}, names = [0, 1, 2, 3].flatMap(level => Array.from({ length: 8 }, (_, i) => link(level, i))), lastOf = new Map();
    await until(150, async () => {
      await Promise.all(names.map(async name => notes[name] = (await call(`saga/${name}/notes`)).body));
      return sagas.every(({ id, chain }) => notes[chain[0]][id]) || void await sleep(4000);
    });
    for (const { id, kind, first, receiver, chain } of sagas.sort((x, y) => x.sent - y.sent)) {
      const found = chain.map(name => notes[name][id]), evidence = `${id} along ${chain}: ${show(found)} ${show(notes[first][`returned ${id}`]) ?? ''}`;
      expect({ alarm: 30, effect: 34 }[kind] ?? 32, found[0]?.times === 1, evidence);
      if (!found[0]) continue;
      expect(33, found.every((note, i) => note?.times === 1 && (i === 0 || note.given === found[i - 1].passed && found[i - 1].got === `${chain[i]} ${note.order}`)), evidence);
      if (kind !== 'message' && kind !== 'bounce') continue;
      const channel = `${kind} ${first} ${receiver}`;
      expect(32, found[0].order > (lastOf.get(channel) ?? 0), `out of order: ${evidence}`);
      lastOf.set(channel, found[0].order);
    }
  }

  async function beside(faults) {
    const boxes = [], fresh = i => ({ ...emptyBox(), name: `${run}-${i}-${tags++}`, seq: 0, isSmall: i % 3 === 0 });
    const all = (async () => { for (const name of faults) { say(`-- ${name}`); await usual[name](); await sleep(10000); } })();
    await Promise.all([during(all, 12, async i => { if (!await round(boxes[i] ??= fresh(i))) boxes[i] = fresh(i); }), during(all, 6, beginSaga)]);
    await judgeSagas();
  }

  return {
    'storage-in-crashes': () => beside(dice.shuffle(['kill', 'kill', 'stutter', 'freeze', 'isolate-region', 'partial', 'rolling', 'one-way'])),
    'storage-on-bad-disks': () => beside(dice.shuffle(['old-disk', 'empty-disk', 'all-killed', 'last-copy', 'backup', 'mix'])),
  };
};
