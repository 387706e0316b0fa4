// Sockets that an object counts to with `sendTo`, so that each lost message shows. The object is in java/Wh.java.
// Every gap needs a `missed` frame at its place, and every such frame a gap or another cause.
const { now, sleep, until, socket } = require('../wire'), { causesIn } = require('../causes');
const OBJECTS = ['wh/a', 'wh/b', 'wh/c'], LISTENERS = 4, [MOVED] = OBJECTS;

/** A socket that is still open at its end waits for its last number, or for word that it has missed it. */
async function listen(client, to) {
  const { d, load } = client, who = `l${client.number()}`, frames = [], end = now() + d.pick([2000, 20000, 1e9]);
  let isOpen = true;
  const ws = socket(load.edge().http, `/v1/objects/${to}?who=${who}`, f => {
    if (f.t === 'message' || f.t === 'missed') frames.push({ t: now(), ...f.data });
  }, () => { isOpen = false; });
  await until(1e6, () => !isOpen || !load.running || now() > end);
  const { body: lastSent } = await client.insist('POST', `/v1/objects/${to}/dismiss`, { who });
  await until(90, () => !isOpen || (frames.at(-1)?.number ?? lastSent) >= lastSent && (frames.length || !lastSent));
  client.record('socket', { to, who, frames, lastSent: isOpen ? lastSent : undefined });
  ws.close();
}

async function run(client) {
  const count = async to => { const { t0, t1, epoch } = await client.insist('POST', `/v1/objects/${to}/count`, {}); client.record('count', { to, t0, t1, epoch }); };
  await Promise.all([client.repeat(10000, () => client.move(MOVED)),
    ...OBJECTS.flatMap(to => [client.repeat(100, () => count(to)), ...Array.from({ length: LISTENERS }, () => client.repeat(1000, () => listen(client, to)))])]);
  await sleep(100);
  await Promise.all(OBJECTS.map(count));
}

function judge(lines, { bad, count, all }) {
  const hasCause = causesIn(all);
  for (const { to, who, frames, lastSent } of lines.filter(l => l.is === 'socket')) {
    const answers = lines.filter(l => l.is === 'count' && l.to === to);
    let last = 0, warnings = [];
    for (const frame of [...frames, { who, number: lastSent + 1, isEnd: true }]) {
      if (frame.number === undefined) { warnings.push(frame.t); continue; }
      const about = { to, socket: who, last, frame }, hasGap = frame.number > last + 1;
      if (frame.who !== who || frame.number <= last && !frame.isEnd) bad('27', 'a whisper came twice, out of order or to another socket', about);
      if (hasGap && !warnings.length) bad('27', 'a whisper was lost without a missed frame', about);
      // Of a socket that broke, the last frames may be about a gap that it never saw.
      const mayBeExplained = hasGap || Number.isNaN(frame.number);
      for (const t of mayBeExplained ? [] : warnings) if (!hasCause(t, answers)) bad('27', 'a missed frame has no cause', { ...about, t });
      count(hasGap ? 'gap' : warnings.length ? 'missed frame without a gap' : 'message');
      last = frame.number; warnings = [];
    }
  }
}

function spoils(lines, edit, all) {
  const isWhole = l => l.is === 'socket' && l.lastSent > 5 && l.frames.slice(0, 4).every((it, i) => it.number === i + 1), frames = change => edit(isWhole, l => ({ ...l, frames: change(l.frames) }));
  const calm = record => record.filter(l => l.k !== 'cut' && l.k !== 'node').map(l => l.is === 'count' ? { ...l, epoch: '1' } : l);
  return {
    'whisper came twice': () => frames(it => [it[0], ...it]),
    'whisper was lost': () => frames(it => it.toSpliced(1, 1)),
    'whisper was lost without': () => frames(it => it.slice(0, 3)),
    'missed frame has no cause': () => calm(all),
  };
}

module.exports = { run, judge, spoils, needs: ['message', 'missed frame without a gap'] };
