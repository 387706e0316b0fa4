// Judges the part of a record that live.js has written: node live-check.js FOLDER [EXAMPLES]. With --spoil it shows that it catches spoilt records.
// Numbers are those of checks/PROMISES.md.
const { read } = require('./check');
const push = (map, key, value) => (map.get(key) ?? map.set(key, []).get(key)).push(value);
const WRITES = ['write', 'nap', 'timer', 'call', 'indep', 'send', 'quit'], FAILS = ['reject', 'early', 'throw'];

function judge(lines) {
  const breaches = new Map(), notes = new Map(), counts = {}, of = k => lines.filter(l => l.k === `live ${k}`), nodes = lines.filter(l => l.k === 'node');
  const bad = (promise, what, about) => push(breaches, `[${promise}] ${what}`, about), note = (what, about) => push(notes, what, about), count = (what, n = 1) => counts[what] = (counts[what] ?? 0) + n;
  const finals = new Map(of('final').map(f => [f.to, f])), places = new Map(), seen = new Map(), place = (kind, id) => places.get(`${kind} ${id}`);
  const faultAt = t => lines.findLast(l => l.k === 'fault' && l.t <= t)?.name, edgeEnded = s => nodes.some(n => n.id === s.edge && n.state.startsWith('SIG') && n.t > s.t0 - 15000 && n.t < s.t1 + 100);
  if (!finals.size) bad(11, 'the run has no final reading', {});
  for (const [to, f] of finals) {
    if (!f.entries) { bad(11, 'an object cannot be read at the end', f); f.entries = []; }
    if (f.open) bad(142, 'a closed socket is still listed', { to, open: f.open });
    if (f.jobs) bad(34, 'onEffect never ran', { to, jobs: f.jobs });
    f.entries.forEach((text, index) => {
      const [kind, id, more] = text.split(' ');
      count(kind);
      if (/STALE/.test(text)) bad(16, 'an instance kept a field of a turn that was rolled back', { to, index, text, before: f.entries.slice(Math.max(0, index - 3), index) });
      if (/NOBODY/.test(text)) bad(142, 'an attachment was lost', { to, index, text });
      if (kind === 'forbidden') bad(147, 'a call that onClientCall refused was applied', { to, index });
      if (place(kind, id)) bad({ put: '7 140', timer: 143, close: 142, connect: 27 }[kind] ?? 34, `applied twice (${kind})`, { to, index, text, first: place(kind, id) });
      else places.set(`${kind} ${id}`, { to, index, more });
      if (kind === 'timer' && place('put', id)?.to !== to) bad(143, 'a timer ran whose turn was not saved', { to, index, text });
      if (kind === 'timer' && +more < -1) bad(143, 'a timer was early', { to, index, text });
    });
  }
  const entriesOf = to => finals.get(to)?.entries ?? [], saw = (to, n, t0, t1, what) => push(seen, to, { n, t0, t1, what });

  const shouts = new Map(of('socket').map(s => [s.who, s.sent.flatMap(([, kind], i) => kind === 'shout' ? i + 1 : [])]));
  for (const s of of('socket')) {
    const entries = entriesOf(s.to), connect = place('connect', s.who), close = place('close', s.who), about = more => ({ to: s.to, who: s.who, edge: s.edge, code: s.code, t0: s.t0, t1: s.t1, fault: faultAt(s.t1), ...more });
    count('sockets'); count('messages', s.sent.length); count('frames', s.got.length); count(`code ${s.hungUp ? 'own' : s.code}`);
    if (s.got.length && !connect) bad(141, 'a socket was let in without onConnect', about());
    if (connect && !close) bad(142, 'onSocketClose never ran', about());
    if (close && !(connect?.index < close.index)) bad(142, 'onSocketClose ran for a socket that was not admitted', about());
    let next = connect?.index, replies = 0, stop, last = connect?.index ?? -1;
    const heard = new Map();
    for (const [t, text] of s.got) {
      const [kind, n, ...words] = text.split(' '), rest = words.join(' '), [who, number] = rest.split(':');
      if (+n !== next) { bad(141, 'a socket saw a gap or a repeat', about({ text, next, t })); break; }
      if (kind === 'E' && entries[next++] !== rest) bad('3 141', 'a socket saw what is not in the history', about({ text, entry: entries[+n] }));
      if (kind === 'R' && rest !== `${s.who}:${++replies}`) { bad('140 141', 'replies have a gap or a repeat', about({ text, replies })); break; }
      if (kind === 'R') saw(s.to, next, s.sent[replies - 1][0], t, 'reply');
      if (kind === 'B' && heard.has(who) && shouts.get(who).find(it => it > heard.get(who)) !== +number) bad(141, 'a socket missed a message that changed nothing', about({ text, before: heard.get(who) }));
      if (kind === 'B') heard.set(who, +number);
      saw(s.to, next, 0, t, 'frame');
    }
    s.sent.forEach(([, kind, other], i) => {
      const id = `${s.who}:${i + 1}`, own = place('put', id), far = place('put', `${id}>${other}`);
      if (own && (stop || FAILS.includes(kind))) bad(140, 'a message applied although it, or an earlier one, did not', about({ id, kind, stop }));
      if (own && own.index < last) bad(140, 'messages applied out of order', about({ id }));
      if (own && own.index > close?.index) bad('140 142', 'a message applied after onSocketClose', about({ id }));
      if (!own && WRITES.includes(kind) && i < replies) bad('2 141', 'an answered message is not in the history', about({ id }));
      if (stop && i < replies) bad(140, 'a message was answered after one that closes the socket', about({ id, stop }));
      if (['call', 'send'].includes(kind) && Boolean(own) !== Boolean(far) && (own || far)) bad(kind === 'call' ? 58 : 32, `a message's turn and its ${kind} were not saved together`, about({ id, own, far }));
      if (kind === 'indep' && (own ? !place('put', `${id}!`) : stop && place('put', `${id}!`))) bad('59 140', 'an independent call is missing, or was made after a failed message', about({ id, stop }));
      if (own) last = own.index;
      if (kind === 'quit' || FAILS.includes(kind) || WRITES.includes(kind) && !own) stop ??= `${i + 1} ${kind}`;
    });
    if (!s.hungUp && s.got.length) {
      const ending = s.sent[replies]?.[1], codes = [1012, 1013, ...edgeEnded(s) ? [0] : [], ...s.sent[replies - 1]?.[1] === 'quit' ? [4000] : [], ...ending === 'throw' ? [1011] : [], ...['reject', 'early'].includes(ending) ? [4409] : []];
      if (!codes.includes(s.code)) note(`a socket closed with ${s.code} at ${ending ?? 'rest'}`, about({ replies, sent: s.sent.length }));
      if (s.code === 4000 && s.sent[replies - 1]?.[1] !== 'quit') bad(141, 'closeSocket overtook what was sent', about());
      if (/^.[rsq]\/idle/.test(s.to) && !edgeEnded(s) && !s.sent.length) note(`an idle socket closed with ${s.code}, though its edge lives`, about());
    } else if (s.got.length && s.hungUp - s.sent[replies]?.[0] > 24000) bad(140, 'a socket stayed open for 25 s with a message unanswered', about({ replies, sent: s.sent.length }));
  }

  for (const c of of('call')) {
    const own = place('put', c.args.id), parts = (c.args.also ?? []).map(to => place('put', `${c.args.id}>${to}`));
    count(`calls of ${c.method}`);
    if (c.method === 'forbidden' && c.status === 200) bad(147, 'a refused call got 200', c);
    if (c.method === 'cancel' && c.status === 200 && c.body !== Boolean(place('cancel', c.args.id))) bad(99, 'a cancellation is not as it was answered', c);
    if (c.method !== 'put') continue;
    if (c.status === 200 && own?.index !== c.body) bad(2, 'an acknowledged write is not in the history', c);
    if (c.status === 200) saw(c.to, c.body + 1, c.t0, c.t1, 'write');
    if (own && c.args.end !== 'ok') bad(16, 'a turn that threw was applied', c);
    if (parts.some(part => Boolean(part) !== Boolean(own))) bad(58, 'a turn and its calls were not saved together', { ...c, own, parts });
    if (c.status > 200 && !c.body.retryable && c.status !== { reject: 409, early: 409, throw: 500 }[c.args.end]) bad(6, `a sound call got a final ${c.status}`, c);
  }
  for (const r of of('tail').filter(r => r.status === 200)) {
    const fits = (rows, n) => `${rows}` === `${entriesOf(r.to).slice(Math.max(0, n - 5), n)}`;
    count('reads'); saw(r.to, r.body.n, r.t0, r.t1, 'read');
    if (!fits(r.body.last, r.body.n) || !fits(r.body.held, r.body.heldAt)) bad('3 39', 'a read showed rows that are not in the history', r);
  }
  for (const [to, all] of seen) {
    const ends = all.toSorted((a, b) => a.t1 - b.t1);
    let j = 0, top = { n: 0 };
    for (const s of all.filter(s => s.t0).sort((a, b) => a.t0 - b.t0)) {
      for (; j < ends.length && ends[j].t1 < s.t0; j++) if (ends[j].n > top.n) top = ends[j];
      if (s.n < top.n + (s.what === 'write')) bad(4, `state went backwards (${s.what})`, { to, earlier: top, later: s });
    }
  }

  const events = new Map();
  for (const s of of('events')) {
    const all = events.get(s.to) ?? events.set(s.to, []).get(s.to);
    let last = s.from;
    for (const [n, data] of s.events) {
      count('events');
      if (data === 'reset' ? finals.get(s.to).e - last < 4096 : n !== last + 1) bad(145, 'a stream of events has a gap, a repeat or a needless reset', { to: s.to, edge: s.edge, last, n, data, t1: s.t1 });
      all[last = n] = data;
    }
    if (s.status === 200 && !s.hungUp && !edgeEnded(s)) note('a stream of events ended, though its edge lives', { to: s.to, edge: s.edge, t0: s.t0, t1: s.t1, fault: faultAt(s.t1) });
  }
  for (const [to, all] of events) {
    const did = new Set(), words = new Map(), over = new Set(), isWhole = !all.includes('reset');
    if (Math.max(0, all.length - 1) !== finals.get(to).e) bad(145, 'a stream never got the last events', { to, got: all.length - 1, e: finals.get(to).e });
    all.forEach((text, n) => {
      const [kind, id, i, word] = text.split(' '), step = `${id} ${i}`, result = place('done', id)?.more;
      if (kind === 'cancel' || kind === 'done') over.add(id);
      if (kind !== 'did' && kind !== 'saw') return;
      if (over.has(id) || !place('job', id)) bad('34 99', "an effect's event is outside its time", { to, n, text });
      if (kind === 'did' && words.has(step)) bad(146, 'a saved step was done again', { to, n, text });
      if (kind === 'did') return void did.add(`${step} ${word}`);
      count('steps');
      if (isWhole && !did.has(`${step} ${word}`)) bad(146, "a step's result came before its event", { to, n, text });
      if ((words.get(step) ?? word) !== word || /^w\d/.test(result) && result.split('.')[i] !== word) bad(146, 'a step had two results', { to, n, text, result });
      words.set(step, word);
    });
  }
  const bodies = new Map();
  for (const s of of('stream')) {
    const { id, steps, pad, throwsAt } = s.work, result = place('done', id)?.more, isSuccess = /^w\d/.test(result);
    count(`streams ${s.status === 200 ? s.isWhole ? 'whole' : 'broken' : s.status}`);
    if (place('job', id) && (result === 'cancelled') !== Boolean(place('cancel', id))) bad(99, 'onEffect heard the wrong outcome', { ...s, result });
    if (result && !isSuccess && result !== 'cancelled' && throwsAt < 0) bad(34, `a sound effect failed (${result})`, s);
    if (s.status === 422 && !s.attempt) note('a first request got key_expired', { ...s, fault: faultAt(s.t1) });
    if (s.status !== 200) continue;
    if (!place('job', id)) bad('3 144', 'a body left although its turn was not saved', s);
    if (s.isWhole ? s.text !== `${result}.` || s.bytes !== s.text.length + steps * pad : isSuccess && !`${result}.`.startsWith(s.text)) bad(144, `a ${s.isWhole ? 'whole' : 'broken'} body differs from the result`, { ...s, result });
    if (bodies.has(id)) bad(144, 'a body was sent twice', { first: bodies.get(id), second: s });
    bodies.set(id, s);
  }
  count('moves', of('move').filter(m => m.status === 200).length);
  return { breaches, notes, counts };
}

/** Each changes a copy of the record, which must then break the promise that it names. */
const first = (lines, k, test) => lines.find(l => l.k === `live ${k}` && test(l)), hasEntry = pattern => f => f.entries.some(e => pattern.test(e));
const drop = (list, test) => list.splice(list.findIndex(test), 1), change = (lines, pattern, fn) => { const { entries } = first(lines, 'final', hasEntry(pattern)), i = entries.findIndex(e => pattern.test(e)); fn(entries, i); };
const talkative = lines => first(lines, 'socket', s => s.got.filter(([, text]) => text[0] === 'E').length > 9 && s.got.filter(([, text]) => text[0] === 'R').length > 9);
const SPOILS = {
  'a socket saw a gap': lines => { const { got } = talkative(lines); got.splice(got.findIndex(([, text], i) => i && text[0] === 'E'), 1); },
  'replies have a gap': lines => drop(talkative(lines).got, ([, text]) => text[0] === 'R'),
  'saw what is not in the history': lines => talkative(lines).got[0][1] += 'x',
  'applied twice (put)': lines => change(lines, /^put u/, (entries, i) => entries.push(entries[i])),
  'applied twice (timer)': lines => change(lines, /^timer/, (entries, i) => entries.push(entries[i])),
  'an earlier one, did not': lines => { const s = talkative(lines); s.sent[0][1] = 'throw'; },
  'onSocketClose never ran': lines => change(lines, /^close/, (entries, i) => entries[i] = 'other x'),
  'whose turn was not saved': lines => change(lines, /^timer/, entries => entries.push('timer never 3')),
  'a timer was early': lines => change(lines, /^timer/, (entries, i) => entries[i] = entries[i].replace(/\S+$/, '-5')),
  'kept a field': lines => change(lines, /^put/, (entries, i) => entries[i] += ' STALE'),
  'a turn and its calls were not saved together': lines => change(lines, /^put c\d+>/, (entries, i) => entries[i] = 'other x'),
  'an acknowledged write is not': lines => first(lines, 'call', c => c.method === 'put' && c.status === 200).body++,
  'state went backwards': lines => Object.assign(lines.findLast(l => l.k === 'live tail' && l.body?.n > 9).body, { n: 0, last: [] }),
  'rows that are not in the history': lines => first(lines, 'tail', r => r.body?.n > 9).body.last.reverse(),
  'a stream of events has a gap': lines => first(lines, 'events', s => s.events.length > 9).events.splice(4, 1),
  'a step had two results': lines => first(lines, 'events', s => s.events.length > 99).events.forEach(e => e[1] = e[1].replace(/^(saw .*)/, '$10')),
  'a whole body differs': lines => first(lines, 'stream', s => s.status === 200 && !s.isWhole && !s.text).isWhole = true,
  'a body was sent twice': lines => lines.push(first(lines, 'stream', s => s.status === 200)),
  'the wrong outcome': lines => change(lines, /^done \S+ cancelled/, (entries, i) => entries[i] = entries[i].replace('cancelled', 'w1')),
};

if (require.main === module) {
  const [dir, examples = 2] = process.argv.slice(2).filter(arg => arg !== '--spoil'), lines = read(dir).filter(l => /^(live |node|fault|options)/.test(l.k)), { breaches, notes, counts } = judge(lines);
  const show = about => JSON.stringify(about)?.replace(/\b1[7-9]\d{11}(\.\d+)?\b/g, t => `@${((t - lines[0].t) / 1000).toFixed(3)}`).slice(0, 900), list = all => all.slice(0, examples).map(about => `\n    ${show(about)}`).join('');
  if (process.argv.includes('--spoil')) {
    const hits = (found, what) => [...found].filter(([name]) => name.includes(what)).flatMap(([, all]) => all).length;
    const missed = Object.entries(SPOILS).filter(([what, spoil]) => { const copy = structuredClone(lines); spoil(copy); return hits(judge(copy).breaches, what) <= hits(breaches, what); });
    console.log(`${Object.keys(SPOILS).length - missed.length} of ${Object.keys(SPOILS).length} spoilt records were caught${missed.map(([what]) => `\nmissed: ${what}`).join('')}`);
    process.exit(missed.length ? 1 : 0);
  }
  console.log(JSON.stringify(counts));
  for (const [what, all] of notes) console.log(`note: ${what} x${all.length}${list(all)}`);
  for (const [what, all] of breaches) console.log(`BROKEN ${what} x${all.length}${list(all)}`);
  console.log(breaches.size ? 'broken' : 'kept');
  process.exitCode = breaches.size ? 1 : 0;
}
