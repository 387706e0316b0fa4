// Objects that an operator exports, erases, deletes and imports between their writes. They are in java/Ha.java, and the run has an archive.
// Each object has one client at a time, so the judge knows its state at every moment.
const fs = require('fs'), execute = require('util').promisify(require('child_process').execFile), { now, sleep, v7 } = require('../wire');
const OBJECTS = Array.from({ length: 8 }, (_, i) => `ha/h${i}`), ATTEMPTS = 8;

/** A command is repeated while it fails, as the manual says, and an erasure with its id. */
async function command(client, attempts, ...args) {
  for (let id = []; ; await sleep(2000)) {
    const result = await client.load.cluster.command([client.load.edge()], ...args, ...id), printed = /--id[ =](\S*\w)/.exec(result.output);
    if (!result.code || !--attempts) return result;
    if (printed) id = ['--id', printed[1]];
  }
}

async function look(client, to, is, more) { client.record(is, { to, ...more, state: (await client.insist('GET', `/v1/objects/${to}/get`)).body, t1: now() }); }

/** Returns a function that sends the same write again. */
async function write(client, to) {
  const t0 = now(), word = `w${client.number()} `, headers = { 'Idempotency-Key': v7() }, send = () => client.insist('POST', `/v1/objects/${to}/add`, { word }, { headers });
  await send();
  await look(client, to, 'write', { t0, word });
  return send;
}

/** Returns the export's lines by object, or nothing if the archive cannot give that moment yet. */
async function exportAt(client, folder, at) {
  const args = ['export', `${client.o.out}/archive`, folder, '--type', 'ha', '--at', new Date(at).toISOString()];
  if (!await execute('./tenure', args, { env: { ...process.env, JDK_JAVA_OPTIONS: '-Xmx600m' } }).catch(() => false)) return undefined;
  return new Map(fs.readFileSync(`${folder}/objects.jsonl`, 'utf8').split('\n').filter(Boolean).map(line => [JSON.parse(line).object, line]));
}

async function erase(client, to) {
  const retry = await write(client, to), t0 = now(), { code, output } = await command(client, ATTEMPTS, 'erase', to);
  await look(client, to, 'erase', { t0, code, output, retried: code ? undefined : (await retry()).body?.code ?? 'answered' });
}

/** Of the exported objects, one is erased, one stays as it is, and the others are deleted. All their lines are then imported. */
async function importAgain(client, folder, lines, at, [erased, kept, ...deleted]) {
  const load = (attempts, objects) => { fs.writeFileSync(`${folder}/some.jsonl`, objects.map(to => `${lines.get(to)}\n`).join('')); return command(client, attempts, 'import', `${folder}/some.jsonl`); };
  await erase(client, erased);
  for (const to of deleted) { const t0 = now(); await client.insist('DELETE', `/v1/admin/objects/${to}`); await look(client, to, 'delete', { t0 }); }
  const t0 = now(), { code, output } = await load(ATTEMPTS, deleted);
  const isRefused = /erased/.test((await load(1, [kept, erased])).output);
  for (const to of deleted) await look(client, to, 'import', { t0, at, code, output });
  await look(client, kept, 'import over', { t0 });
  await look(client, erased, 'import erased', { t0, isRefused });
}

async function run(client) {
  const { d, o } = client, held = new Set(), writing = new Map(), usableAt = new Map();
  const writers = OBJECTS.map(to => client.repeat(3000, async () => {
    if (!held.has(to)) await writing.set(to, write(client, to)).get(to);
    if (d.chance(0.1)) await client.move(to);
  }));
  await sleep(10000);
  await client.repeat(2000, async () => {
    const at = Math.round(now() - d.between(3000, 8000)), folder = `${o.out}/export${client.number()}`, lines = await exportAt(client, folder, at);
    const objects = d.shuffle([...lines?.keys() ?? []].filter(to => !(usableAt.get(to) > at))).slice(0, 4);
    if (objects.length > 2) {
      for (const to of objects) held.add(to);
      await Promise.all(objects.map(async to => { await writing.get(to); await write(client, to); }));
      await importAgain(client, folder, lines, at, objects);
      usableAt.set(objects[0], now()); held.clear();
    }
    fs.rmSync(folder, { recursive: true, force: true });
  });
  await Promise.all(writers);
  for (const to of OBJECTS) await look(client, to, 'last reading', { t0: now() });
}

/** What the object may have held at that moment. The stores' clocks are this machine's. */
const statesAt = (past, at) => past.filter((it, i) => it.t0 <= at + 2 && !(past[i + 1]?.t1 < at - 2)).map(it => it.state);

function allowedAfter(l, past) {
  const present = past.at(-1).state;
  switch (l.is) {
    case 'write': return [present + l.word];
    case 'delete': return [''];
    case 'erase': return l.code ? ['', present] : [''];
    case 'import': return [...l.code ? [''] : [], ...statesAt(past, l.at)];
    default: return [present];
  }
}

function judge(lines, { bad, count }) {
  for (const to of OBJECTS) {
    const past = [{ t0: 0, t1: 0, state: '' }];
    for (const l of lines.filter(it => it.to === to)) {
      const allowed = allowedAfter(l, past), erasure = past.findLast(it => it.is === 'erase');
      // After an erasure that failed, the object may or may not count as erased.
      if (!allowed.includes(l.state) && !(l.is === 'import erased' && erasure.code)) bad('2 161 162 167', `a wrong state after: ${l.is}`, { ...l, allowed });
      if (l.is === 'erase' && !l.code && l.retried !== 'key_expired') bad('162', 'a retry from before an erasure was not refused', l);
      count(l.code ? `failed ${l.is}` : l.is);
      if (l.isRefused) count('refused line');
      past.push(l);
    }
  }
}

function spoils(lines, edit) {
  const state = (is, text) => () => edit(l => l.is === is && !l.code, l => ({ ...l, state: text }));
  return {
    'after: write': state('write', ''), 'after: erase': state('erase', 'w1 '), 'after: delete': state('delete', 'w1 '), 'after: import': state('import', 'w0 '),
    'after: import over': state('import over', ''), 'after: import erased': state('import erased', 'w1 '), 'after: last reading': state('last reading', 'w0 '),
    'before an erasure was not refused': () => edit(l => l.retried, l => ({ ...l, retried: 'answered' })),
  };
}

module.exports = { run, judge, spoils, needs: ['write', 'erase', 'import', 'import over', 'refused line'] };
