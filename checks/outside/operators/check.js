// Judges a record: node check.js FOLDER [EXAMPLES]. Numbers are those of an earlier list of promises, and not of PROMISES.md.
const fs = require('fs'), { causesIn } = require('./causes'), { judgeFeatures } = require('./features');
const hash = text => { let h = 0; for (let i = 0; i < text.length; i++) h = Math.imul(h, 31) + text.charCodeAt(i) | 0; return h; };
const push = (map, key, value) => (map.get(key) ?? map.set(key, []).get(key)).push(value);
const group = (list, key) => { const map = new Map(); for (const it of list) push(map, key(it), it); return map; };
const isFrail = to => /^..\/(gone|back)/.test(to), SYNC = ['call', 'try'];
const parse = (text, to) => { const [id, e, n, ph, r, time, obs, remark, results] = text.split('|'); return { to, text, id, e: +e, n: +n, ph: +ph, r: +r, time: +time, obs: +obs, remark, results: results.split(','), h: hash(text) }; };
const NEEDS_CLOCKS = /still waiting|long after|never rang|rang early|final reading woke|replaced code|old code|older code|never written|no deletion/;
const passesRandomId = op => Boolean(op) && (op.how === 'indep' && (hash(op.id) & 3) === 0 || passesRandomId(op.parent));
const mix = id => { const x = Math.imul(hash(id), 0x9e3779b1); return x ^ x >>> 15; };
function observe(kv, x) {
  const key = `k${(x >>> 20) % 40}`, kind = x >>> 16 & 3, keys = () => Object.keys(kv).sort();
  return hash(kind === 0 ? kv[key] ?? '-' : kind === 1 ? `${keys().length}` : (kind === 2 ? keys().filter(k => k >= key).slice(0, 3) : keys().filter(k => k < key).slice(-3)).map(k => kv[k]).join());
}
/** The index of the last entry whose event is at most `e`. */
function at(list, e) { let lo = 0, hi = list.length; while (lo < hi) { const mid = lo + hi >> 1; if (list[mid].e <= e) lo = mid + 1; else hi = mid; } return lo - 1; }

function read(dir) {
  const data = fs.readFileSync(`${dir}/record.jsonl`), lines = [];
  for (let from = 0, to; (to = data.indexOf(10, from)) > 0; from = to + 1) lines.push(JSON.parse(data.toString('utf8', from, to)));
  return lines;
}

function judge(lines) {
  const options = lines[0], breaches = new Map(), notes = new Map(), counts = {}, cuts = [0, ...lines.flatMap((l, i) => l.k === 'generation' ? i : [])], ops = new Map();
  const count = (what, n = 1) => counts[what] = (counts[what] ?? 0) + n;
  for (const call of lines.filter(l => l.k === 'op')) (function walk(op, parent) { const it = { ...op, parent, call }; ops.set(op.id, it); op.kids.forEach(kid => walk(kid, it)); })(call.op);
  cuts.reduce((old, from, i) => generation(lines.slice(from, cuts[i + 1]), old, lines[from].backup), undefined);
  judgeFeatures(lines.slice(0, cuts[1]), (promises, what, about) => push(breaches, `[PROMISES.md ${promises}] ${what}`, about), count);
  return { breaches, notes, counts, options };

  function generation(lines, old, backup) {
    const bad = (promises, what, about) => options.skew && NEEDS_CLOCKS.test(what) || push(breaches, `[${promises}] ${old ? 'restored: ' : ''}${what}`, about), note = (what, about) => push(notes, `${old ? 'restored: ' : ''}${what}`, about);
    const kinds = group(lines, l => l.k), of = k => kinds.get(k) ?? [], admins = group(of('admin'), l => l.what), admin = what => admins.get(what) ?? [];
    const finals = new Map(of('final').map(f => [f.to, f])), books = new Map(), applied = new Map(), tries = group(of('try'), l => l.id), seen = new Map();
    const deletes = group(admin('delete'), l => l.to), setbacks = group(admin('setback'), l => l.to);
    const resent = new Set([...admin('resend'), ...old?.resent ?? []].map(l => l.id)), isResent = op => Boolean(op) && (resent.has(op.id) || isResent(op.parent)); // A resend is a new message.
    const wasOwed = (t0, t1, edge) => of('owed').find(it => !it.excused.includes(edge) && Math.min(it.t1, t1) - Math.max(it.t0, t0) > 10000);
    if (!finals.size) bad('112', 'the run has no final reading', {});

    // Histories: each is a chain of hashes, and the map in it follows the model.
    for (const [to, f] of finals) {
      if (f.failed !== undefined) { bad('2 112', 'an object cannot be read at the end', f); continue; }
      if (to.startsWith('witness')) continue;
      const list = (isFrail(to) ? finals.get(`witness/${to.slice(3)}`).entries ?? [] : f.entries).map(text => parse(text, to)), states = new Map([['0:0', { kv: {} }]]);
      books.set(to, list);
      list.forEach((it, i) => {
        const before = list[i - 1], base = states.get(`${it.n - 1}:${it.ph}`), x = mix(it.id), key = `k${(x >>> 4) % 40}`;
        it.i = i; it.isOld = old?.books.get(to)?.[i]?.text === it.text; count('entries');
        if (before && it.e <= before.e) bad('3 22 39', 'event numbers do not rise', { to, before: before.text, it: it.text });
        if (!base) bad('2 3 39', 'an entry follows no known state', { to, before: before?.text, it: it.text });
        it.isBreak = Boolean(before) && (it.n !== before.n + 1 || it.ph !== before.h);
        it.isWipe = ops.get(it.id)?.end === 'wipe';
        if (it.isWipe && it.n !== 1) bad('32', 'deleteObject left state', { to, it: it.text });
        if (it.isBreak && !it.isWipe && !it.isOld && ![...it.n === 1 ? deletes.get(to) ?? [] : [], ...setbacks.get(to) ?? [], ...before.isOld && isFrail(to) ? [{ t0: 0 }] : []]
          .some(d => d.t0 <= it.time + 10000 && (d.status !== 200 && d.code !== 0 || d.t1 >= before.time))) bad('2 3', 'state went back with no deletion', { to, before: before.text, it: it.text });
        it.kv = { ...base?.kv };
        if ((x & 15) < 10) it.kv[key] = `${it.id}+${it.id.length + 1 + (ops.get(it.id)?.pad ?? 0)}`; else if ((x & 15) < 15) delete it.kv[key]; else if ((x >>> 12 & 3) === 0) it.kv = {};
        if (base && observe(it.kv, x) !== it.obs) bad('29 33 46', 'a turn read a map that differs from the model', { to, it: it.text, kind: x >>> 16 & 3, size: Object.keys(it.kv).length });
        states.set(`${it.n}:${it.h}`, it);
        if (applied.has(it.id) && isResent(ops.get(it.id)?.parent)) count('applied again for a resent letter');
        else if (applied.has(it.id) && !it.id.startsWith('presence')) bad('5 24 38 39 41 42', `applied twice (${ops.get(it.id)?.how ?? it.id.split(':')[0]}${tries.get(ops.get(it.id)?.call.op.id)?.some(t => t.spelt) ? ', with a retry in another spelling' : ''}${passesRandomId(ops.get(it.id)) ? ', behind a randomId' : ''})`, { to, first: applied.get(it.id).text, second: it.text, parent: applied.get(ops.get(it.id)?.parent?.id)?.text, key: ops.get(it.id)?.call.key });
        else applied.set(it.id, it);
        if (/STALE|WRONG/.test(it.remark) || /^stray|^bounce:copy/.test(it.id) || it.id.endsWith('X') && !old) bad('13 15 41 42', 'an entry that should never be written', { to, it: it.text });
      });
      list.states = states;
      if (list[0]?.isOld) push(seen, to, { e: list.findLast(it => it.isOld).e, t0: 0, t1: 1, kind: 'backup' });
      if (f.entries.length !== f.state.n || f.begun !== f.state.n || f.state.h !== hash(f.entries.at(-1) ?? '')) bad('13 46', 'the cells and the history disagree', { to, state: f.state, begun: f.begun, entries: f.entries.length });
      if (f.entries.some((text, i) => states.get(`${i + 1}:${hash(text)}`)?.text !== text)) bad('39', 'an entry never reached its witness', { to });
      const model = states.get(`${f.state.n}:${f.state.h}`)?.kv;
      if (model && JSON.stringify(Object.entries(model).sort()) !== JSON.stringify(Object.entries(f.kv).sort())) bad('2 29 46', 'the final map differs from the model', { to, model, kv: f.kv });
      if (f.planned) bad('41', 'an alarm is still waiting at the end', { to });
      push(seen, to, { ...f.state, t0: f.t0, t1: f.t1, epoch: f.epoch, kind: 'final' });
    }

    // Clients' writes.
    const subtree = op => [op, ...op.kids.flatMap(subtree)];
    for (const [id, all] of tries) {
      const op = ops.get(id), entry = applied.get(id), own = all.filter(t => !t.other), { key } = op.call, about = () => ({ id, to: op.to, key, via: op.call.via, entry: entry?.text, tries: all });
      if (!books.has(op.to)) continue;
      const results = own.filter(t => t.status === 200 || t.status === 409 || t.status === 500 && op.end === 'throw' && /threw/.test(t.body.detail));
      count('writes'); count('attempts', all.length);
      if (new Set(results.map(t => JSON.stringify(t.status === 200 ? t.body : t.body.detail))).size > 1) bad('15 59', 'one key got different results', about());
      for (const t of own) {
        if (t.status === 200) {
          count('acknowledged');
          if (!entry || entry.h !== t.body.h || entry.e !== t.body.e) bad('2 8', 'an acknowledged write is not in the history', about());
          else push(seen, op.to, { ...t.body, t0: entry.isOld ? 0 : op.call.t, t1: t.t1, kind: 'write', id, ...own.length === 1 && !old && { epoch: t.epoch, owner: t.owner } });
        } else if (t.status === 409 && entry) bad('13 15', 'a rejected write was applied', about());
        else if (t.status === 500 && entry) bad('13 15 63', 'a write that got 500 was applied', about());
        else if (t.body?.code === 'key_reused' && !old) bad('15', 'a true repeat got key_reused', about());
        else if (t.status && !t.body.retryable && !(t.status === 409 && op.end === 'reject' || t.status === 500 && op.end === 'throw' || t.status === 422)) bad('5 6', `a sound call got a final ${t.status}: ${t.body.detail?.replace(/\S*[\d/]\S*/g, '_').slice(0, 90)}`, { id, to: op.to, t });
      }
      for (const t of all) {
        const born = /^.{14}7.{21}$/.test(key ?? '') ? Math.min(op.call.t, parseInt(key.replace('-', '').slice(0, 12), 16)) : op.call.t;
        if (['key_expired', 'overloaded'].includes(t.body?.code)) count(t.body.code);
        if (t.body?.code === 'key_expired' && t.t1 < born + options.window * 1000 - 1000) bad('15', 'key_expired within the window', { age: t.t1 - born, ...about() });
        if (t.other && [200, 409].includes(t.status)) bad('15', 'another call ran under a used key', about());
      }
      if (!old && entry && op.kids.every(kid => kid.how === 'nap' && kid.ms < 50) && own.every(t => t.status && entry.time > t.t1 + 50 && entry.time > t.t0 + 10000)) bad('114', 'a call ran long after it had been given up', about());
      if (!old && own.every(t => t.body?.applied === 'no' || t.body === 'ECONNREFUSED') && subtree(op).some(it => applied.has(it.id))) bad('16', 'every attempt said applied "no", and yet something was', { ...about(), done: subtree(op).filter(it => applied.has(it.id)).map(it => `${it.how} ${applied.get(it.id).text}`) });
    }

    // Calls, messages, alarms and effects.
    const stopped = new Map(), discarded = new Set([...admin('discard'), ...old?.discarded ?? []].map(l => l.id));
    for (const [id, entry] of applied) ops.get(id)?.kids.forEach((kid, i) => {
      if (!['disarm', 'cancel'].includes(kid.how) || entry.results[i] === '-') return;
      if (stopped.has(entry.results[i])) bad('41 43', 'stopped twice', { entry: entry.text });
      stopped.set(entry.results[i], entry);
    });
    const rootOf = op => SYNC.includes(op.how) ? rootOf(op.parent) : op, channels = new Map();
    for (const op of ops.values()) {
      const entry = applied.get(op.id), above = op.parent && applied.get(op.parent.id), bounce = applied.get(`bounce:${op.id}`), fails = ['reject', 'throw'].includes(op.end);
      const about = () => ({ id: op.id, how: op.how, from: op.parent?.to, to: op.to, parent: above?.text ?? op.parent?.id, parentHow: op.parent?.how, entry: entry?.text, bounce: bounce?.text, root: op.call.op.id, t: op.call.t });
      if (entry && (fails || entry.to !== op.to)) bad('13 37', 'a turn that threw was applied, or at another object', about());
      if (!op.parent || !op.to || !books.has(op.to) || !books.has(op.parent.to)) continue;
      if (!above) { if ((entry || bounce) && op.how !== 'indep') bad('36 37 39 41 42', `applied without its turn (${op.how})`, about()); continue; }
      const index = op.parent.kids.findIndex(kid => kid.id === op.id), result = above.results[index], [e, n, h, r] = result.split(':').map(Number);
      count(op.how);
      const late = entry && !above.isOld && !resent.has(op.id) && entry.time - above.time - op.ms;
      if (late > 10000 && wasOwed(above.time + op.ms, entry.time)) note(`over 10 s late while service was owed (${op.how})`, { late, ...about() });
      if (late > 30000) note(`over 30 s late (${op.how})`, { late, ...about() });
      if (late > 15000 && !op.kids.length && entry.time > finals.get(op.parent.to).t0 && !isResent(op)) bad('39 41 42', `nothing happened until the final reading woke the object (${op.how})`, about());
      if (op.how === 'peek') { // It may see its own turn's steps, even those that are then dropped.
        if (!subtree(rootOf(op.parent)).some(it => it.to === op.to && it.how !== 'peek') && !above.isOld) push(seen, op.to, { e, n, h, r, t0: op.call.t, t1: Infinity, kind: 'inner peek', id: op.id });
      } else if (result[0] === '!') { count(`caught ${result.slice(1)}`); if (entry) bad('37', 'a call whose failure was caught was applied', about()); if (!fails && result !== '!timeout') note(`a sound call failed with ${result}`, about()); }
      else if (['call', 'try', 'indep'].includes(op.how)) {
        if (!entry || entry.h !== h || entry.e !== e) bad('36 38', `a turn was saved without its ${op.how}`, about());
      } else if (op.how === 'send') {
        const letters = finals.get(op.parent.to).letters?.filter(l => l.id === op.id) ?? [], outcomes = Boolean(entry) + Boolean(bounce) + letters.length;
        count('dead letters', letters.length); if (bounce) count('bounces');
        if (outcomes > 1 || !outcomes && !discarded.has(op.id)) bad('39 40 44', outcomes ? 'a message had several outcomes' : 'a message was lost', { ...about(), letters });
        if (!fails && !entry && outcomes) bad('39', `a sound message failed (${bounce?.remark ?? letters[0].code})`, about());
        if (entry && !resent.has(op.id)) push(channels, `${op.parent.to} ${op.to}`, [above.e * 10 + index, entry]);
      } else if (op.how === 'alarm') {
        const list = books.get(op.to), wiped = isFrail(op.to) && (list.find((it, i) => i > above.i && it.isBreak) ?? (!finals.get(op.to).state.n && { i: Infinity }));
        if (entry && (stopped.has(op.id) || wiped && wiped.i < entry.i)) bad('32 41', 'a cleared alarm rang', about());
        if (!entry && !stopped.has(op.id) && !wiped) bad('41', 'an alarm never rang', about());
        if (entry && entry.time < +result) bad('41', 'an alarm rang early', { early: result - entry.time, ...about() });
        if (entry && entry.remark !== 'attempt=1') note('an alarm that never throws needed another attempt', about());
      } else if (op.how === 'effect') {
        if (!entry) bad('42', 'onEffect never ran', about());
        else if (entry.remark !== (stopped.has(op.id) ? 'cancelled' : 'done')) bad('42 43', `onEffect heard the wrong outcome (${entry.remark})`, about());
      }
    }
    for (const [pair, list] of channels) list.sort((a, b) => a[0] - b[0]).forEach(([, it], i) => i && it.e < list[i - 1][1].e && bad('39', 'messages out of order', { pair, first: list[i - 1][1].text, second: it.text }));

    // All transactions fit one order, which agrees with real time.
    {
      const next = new Map(), waits = new Map(), link = (a, b) => { if (a !== b) { push(next, a, b); waits.set(b, (waits.get(b) ?? 0) + 1); waits.set(a, waits.get(a) ?? 0); } };
      const txn = it => ops.has(it.id) && applied.get(it.id) === it ? rootOf(ops.get(it.id)).id : it.text;
      for (const list of books.values()) list.forEach((it, i) => i && link(txn(list[i - 1]), txn(it)));
      const acks = of('try').filter(t => t.status === 200 && !t.other && applied.has(t.id)).map(t => ({ e: t.t1, id: t.id })).sort((a, b) => a.e - b.e);
      if (!old) acks.forEach((ack, i) => { link(ack.id, i); if (i) link(i - 1, i); });
      if (!old) for (const id of tries.keys()) { const i = at(acks, ops.get(id).call.t - 0.02); if (i >= 0 && applied.has(id)) link(i, id); }
      const free = [...waits].filter(([, n]) => !n).map(([id]) => id);
      for (const id of free) for (const later of next.get(id) ?? []) if (waits.set(later, waits.get(later) - 1).get(later) === 0) free.push(later);
      if (free.length < waits.size) bad('3 36', 'the transactions fit no order', { first: [...waits].filter(([id, n]) => n && ops.has(id)).map(([id]) => id).sort((a, b) => ops.get(a).call.t - ops.get(b).call.t).slice(0, 8) });
    }

    // Reads, and the order in time of all that was seen of one object.
    for (const r of of('read')) {
      count('reads');
      if (r.status === 200) push(seen, r.to, { ...r.body, t0: r.t0, t1: r.t1, kind: r.kind, x: r.x, edge: r.edge, sid: r.sid, ...r.kind !== 'peek' && { epoch: r.epoch, owner: r.owner } });
      else if (r.status && !r.body.retryable) bad('5 6', `a sound read got a final ${r.status}: ${r.body.detail?.replace(/\S*[\d/]\S*/g, '_').slice(0, 90)}`, r);
    }
    const socks = new Map(of('sock').map(s => [s.sid, s])), frames = group(of('frame'), f => f.sid), events = new Map(), closes = new Map(of('closed').map(l => [l.sid, l]));
    const bySocket = group([...of('try'), ...of('read')].filter(t => t.sid), t => t.sid);
    const hasCause = causesIn(lines), roomAnswers = group(of('read').filter(r => r.to.startsWith('jr/') && r.kind !== 'peek'), r => r.to);
    for (const [sid, s] of socks) {
      const list = books.get(s.to), end = closes.get(sid);
      let last, isOther = false, isWarned = false;
      count('sockets');
      for (const { f, t } of list ? frames.get(sid) ?? [] : []) {
        if (f.t === 'hello') {
          isOther = s.after > 0 && (s.generation ?? 0) !== (f.generation ?? 0);
          if (s.after !== undefined && f.seq !== s.after) bad('22', 'hello has another number than after', { s, f });
          if (s.after === undefined) push(seen, s.to, { e: f.seq, t0: s.t, t1: t, kind: 'hello', sid, edge: s.edge });
          if (s.to.startsWith('jr') && !applied.has(`connect:${sid}`) && t < finals.get(s.to).t0) bad('24', 'a socket was let in without onConnect', s);
          last = f.seq;
        } else if (f.t === 'reset') {
          count('resets');
          if (!isOther && (f.seq < last || !isFrail(s.to) && (list.findLast(it => it.time <= t)?.e ?? 0) + 20 - last < 4096)) bad('22', 'a reset with no cause', { s, last, f, t });
          last = f.seq;
        } else if (f.t === 'event') {
          const entry = list[at(list, f.seq)], key = `${s.to} ${f.seq}`;
          count('events');
          if (entry?.e === f.seq && t - entry.time > 10000 && wasOwed(Math.max(entry.time, s.t), t, s.edge)) note('an event came over 10 s late while service was owed', { s, f, t });
          if (f.seq !== last + 1) bad('22 80', 'events have a gap or a repeat', { s, last, f, t });
          if (f.seq <= finals.get(s.to).state.e && (entry?.e === f.seq ? entry.text !== f.data : f.data[0] !== '~' && f.data !== `^${f.seq}`) || (events.get(key) ?? f.data) !== f.data) bad('14 22', 'an event is not in the history', { s, f, t, entry: entry?.text });
          if (f.data[0] === '~' && !events.has(key)) {
            const id = f.data.slice(1), began = applied.get(ops.get(id).parent.id);
            if (!began || began.e > f.seq || stopped.get(id)?.e < f.seq || applied.get(id)?.e < f.seq) bad('42 43', "an effect's event is outside its time", { s, f, began: began?.text, cancel: stopped.get(id)?.text, end: applied.get(id)?.text });
          }
          if (!events.has(key)) push(seen, s.to, { e: f.seq, t0: 0, t1: t, kind: 'event', sid });
          events.set(key, f.data); last = f.seq;
        } else if (f.t === 'message') { push(seen, s.to, { ...f.data, t0: s.t, t1: t, kind: 'sendTo', sid }); if (s.told) bad('25', 'sendTo came twice', s); s.told = true; }
        // Only rooms use sendTo, so only their sockets can be told that they may have missed one.
        else if (f.t !== 'missed' || !s.to.startsWith('jr/')) bad('23 24', `an unexpected frame (${f.t})`, { s, f, t });
        else { isWarned = true; count('missed frames'); if (!hasCause(t, roomAnswers.get(s.to) ?? [])) bad('25', 'a room told a socket of missed messages for no cause', { s, t }); }
      }
      if (s.to.startsWith('jr/') && last !== undefined && end?.atEnd && s.t < end.t - 5000 && !s.told && !isWarned) bad('25', 'sendTo was lost without a missed frame', s);
      delete s.told;
      if (end?.atEnd && end.code === -1 && list && !(last >= finals.get(s.to).state.e) && s.t < end.t - 5000) bad('22 23', 'a socket never got the last events', { s, last, state: finals.get(s.to).state });
      if (end && ![-1, 0, 1012].includes(end.code)) note(`a socket closed with ${end.code}`, { s, end });
      const answered = bySocket.get(sid) ?? [], stop = end && of('node').find(n => n.id === s.edge && n.t > s.t - 10000 && n.t <= end.t && n.state?.startsWith('SIG') && !of('node').some(m => m.id === n.id && m.state === 'started' && m.t > n.t && m.t < s.t));
      if (last !== undefined && end?.code === 0 && !stop) bad('23 80 89', 'a socket broke, though its edge lives', { s, end });
      if (last !== undefined && stop?.state === 'SIGTERM' && (end.code === 0 || end.code === 1012 && answered.some(t => t.k === 'try' && !t.status && tries.get(t.id).length === 1 && applied.has(t.id)))) {
        bad('26', `a stopping edge closed a socket with ${end.code}, or left calls unanswered`, { s, end, stop: stop.t, unanswered: answered.filter(t => !t.status).length });
      }
      const ordered = answered.sort((a, b) => a.order - b.order).map(t => t.k === 'read' ? t.status === 200 && { t, e: t.body.e, isRead: true } : tries.get(t.id).length === 1 && applied.has(t.id) && { t, e: applied.get(t.id).e }).filter(Boolean);
      ordered.forEach((it, i) => i && it.e < ordered[i - 1].e + !it.isRead && bad('23', `a socket's calls ran out of order (${ordered[i - 1].isRead ? 'read' : 'write'}, then ${it.isRead ? 'read' : 'write'})`, { first: ordered[i - 1], second: it }));
    }
    for (const [to, all] of seen) {
      const list = books.get(to), owners = new Map();
      if (!list) continue;
      for (const s of all) {
        if (s.owner && s.epoch && (owners.get(s.epoch) ?? owners.set(s.epoch, s.owner).get(s.epoch)) !== s.owner) bad('1 4', 'one epoch had two owners', { to, s });
        if (old && s.epoch && +s.epoch < 1e15) bad('95', 'a low epoch', { to, s });
        if (s.n === undefined || s.e > finals.get(to).state.e && s.t1 > finals.get(to).t0) continue;
        const i = at(list, s.e), entry = list[i] ?? { n: 0, h: 0 }, state = list.states.get(`${s.n}:${s.h}`);
        if (!state || (entry.n !== s.n || entry.h !== s.h) && !(isFrail(to) && (!list[i + 1] || list[i + 1].isBreak))) bad('2 14', `a state was shown that is not in the history (${s.kind})`, { to, s, entry: entry.text });
        else if (s.kind === 'look' && observe(state.kv, s.x) !== s.o) bad('14 29 33', 'a read of a map differs from the model', { to, s, kind: s.x >>> 16 & 3 });
        if (entry.n && !s.n) s.e += 0.5;
      }
      const ends = all.toSorted((a, b) => a.t1 - b.t1);
      let j = 0, top, topEpoch;
      for (const s of all.toSorted((a, b) => a.t0 - b.t0)) {
        for (; j < ends.length && ends[j].t1 < s.t0; j++) { if (!(top?.e >= ends[j].e)) top = ends[j]; if (+ends[j].epoch > +(topEpoch?.epoch ?? 0)) topEpoch = ends[j]; }
        if (top && (s.kind === 'hello' ? s.e < Math.floor(top.e) : s.kind === 'write' ? s.e <= top.e : s.e < top.e)) bad('3 14', `state went backwards (${s.kind})`, { to, earlier: top, later: s });
        if (topEpoch && +s.epoch < +topEpoch.epoch) bad('1 4', `an older epoch answered after a newer one (${s.kind})`, { to, earlier: topEpoch, later: s });
      }
    }
    const knownBefore = (to, t) => (seen.get(to) ?? []).reduce((e, s) => s.t1 < t ? Math.max(e, s.e) : e, 0);

    // Deletions, listings and the operator's views.
    for (const [to, all] of deletes) for (const same of group(all, d => d.key).values()) {
      const ack = same.find(d => d.status === 200), list = books.get(to);
      if (!ack || !list) continue;
      const i = at(list, knownBefore(to, same[0].t0)), later = seen.get(to).find(s => s.t0 > ack.t1 && s.n && at(list, s.e) - s.n < i);
      count('deletions');
      if (later) bad('32', 'state outlived its deletion', { ack, later });
    }
    for (const s of admin('setback').filter(s => !s.code && books.has(s.to))) {
      const list = books.get(s.to), after = seen.get(s.to).filter(it => it.t0 > s.t1 && it.n !== undefined).sort((a, b) => a.t0 - b.t0)[0];
      let state = after && list.states.get(`${after.n}:${after.h}`);
      count('setbacks');
      while (state?.time > s.t0 - 10000) state = list.states.get(`${state.n - 1}:${state.ph}`);
      if (state?.time > s.from.t1) bad('97', 'a restored object kept later state', { s, state: state.text });
    }
    for (const l of admin('list')) {
      const bytes = name => Buffer.from(name), names = new Set(l.names);
      count('listings');
      if (l.names.some((name, i) => i && Buffer.compare(bytes(l.names[i - 1]), bytes(name)) >= 0)) bad('33', 'a listing is out of order, or repeats a name', { ...l, names: undefined });
      for (const [to, list] of books) {
        const name = to.slice(3);
        if (!to.startsWith(`${l.type}/${l.prefix}`) || l.upTo && Buffer.compare(bytes(name), bytes(l.names.at(-1) ?? '')) > 0) continue;
        if (names.has(name)) { if (!(list[0]?.time <= l.t1)) bad('21 33', 'a listing has a name that was never written', { to, t0: l.t0, t1: l.t1 }); continue; }
        const i = at(list, knownBefore(to, l.t0));
        if (i < 0 && !list[0]?.isOld) continue;
        const stays = !isFrail(to) || i >= 0 && to.includes('gone') && seen.get(to).some(s => s.t0 > l.t1 && s.n && at(list, s.e) - s.n < i);
        if (stays) bad('33', 'a listing lacks a name', { to, t0: l.t0, t1: l.t1, limit: l.limit, prefix: l.prefix, first: list[0].text });
      }
    }
    for (const v of [...admin('sql'), ...admin('state')]) {
      const list = books.get(v.to);
      if (!list || isFrail(v.to) || !v.status || v.body.retryable) continue;
      const row = v.body.rows?.[0], cell = v.body.entries?.[0]?.value.match(/-?\d+/g).map(Number), [n, h] = row?.[0] ? [parse(row[0]).n, hash(row[0])] : cell ?? [0, 0];
      count('views');
      if (!list.states.has(`${n}:${h}`) || n < at(list, knownBefore(v.to, v.t0)) + 1) bad('3 14', `the operator's ${v.what} view is stale or unknown (${v.status} ${v.body.detail?.slice(0, 80) ?? ''})`, { v, known: at(list, knownBefore(v.to, v.t0)) + 1 });
      if (row && (row[2] !== 'ok' || row[1].split(',').some((step, i) => +step !== i + 1))) bad('46 48', 'a database is damaged, or its migrations are wrong', v);
    }
    for (const l of of('admin')) {
      if (l.status === 200 || l.code === 0) count(`admin ${l.what}`);
      else if (l.code || l.status && !l.body.retryable && !['sql', 'state'].includes(l.what)) note(`${l.what} failed: ${(l.body?.detail ?? l.output?.trim().split('\n').at(-1) ?? JSON.stringify(l.body)).replace(/\S*\d\S*/g, '_').slice(0, 100)}`, l);
    }

    for (const r of of('rule')) {
      if (r.status && !r.body.retryable) count(`rule ${r.promise}`);
      if (r.status && !r.body.retryable && r.status !== r.wanted) bad(r.promise, `a request got ${r.status} instead of ${r.wanted} (${r.body.detail?.slice(0, 60)})`, r);
    }

    // Presence.
    for (const [to, list] of books) {
      let here;
      for (const it of to.startsWith('jr') ? list.filter(it => it.id.startsWith('presence')) : []) {
        const [isFirst, joined, left, n] = it.remark.split(';'), ids = text => text.split(' ').filter(Boolean);
        if (isFirst === 'true') here = new Set();
        count('presence');
        if (!here || ids(joined).map(id => here.has(id) || !here.add(id)).includes(true) | ids(left).map(id => here.delete(id)).includes(false) || here.size !== +n) { bad('28', 'joins and leaves do not add up', { to, it: it.text }); break; }
      }
    }

    // Deploys: an answer has the release of the last deploy that had ended before its call, or of one that had begun before its end.
    const deploys = admin('deploy');
    const turns = to => (books.get(to) ?? []).filter(it => !ops.get(it.id)?.kids.length).map(it => ({ r: it.r, t0: it.time, t1: it.time, kind: ops.get(it.id)?.how ?? 'hook', entry: it.text }));
    if (!old) for (const [to, all] of seen) for (const s of [...all, ...turns(to)]) {
      if (!s.r) continue;
      const i = deploys.findLastIndex(d => d.t1 < s.t0 && !d.code && !d.percent && !d.rollback), later = deploys.slice(i + 1).filter(d => d.t0 < s.t1);
      const undone = later.filter(d => d.rollback && !d.code && d.t1 < s.t0).map(d => d.release);
      if (s.r !== (deploys[i]?.release ?? 1) && !later.some(d => d.release === s.r && !undone.includes(s.r))) bad('86 87', `an answer came from replaced code (${s.kind})`, { to, s, deploy: deploys[i] });
    }

    const isStepBack = ({ r: from, time }, to, t) => from !== to && deploys.findLastIndex(d => d.t0 < t && d.release === to) < deploys.findLastIndex(d => d.t0 < time && d.release === from)
      && !deploys.some(d => d.t0 < t && d.release === from && d.percent);
    if (!old) for (const list of books.values()) list.forEach((it, i) => {
      const op = ops.get(it.id), above = op?.parent && applied.get(op.parent.id);
      if (i && isStepBack(list[i - 1], it.r, it.time)) bad('87', 'an object went back to older code', { to: it.to, before: list[i - 1].text, it: it.text });
      if (above && op.how !== 'indep' && isStepBack(above, it.r, Math.max(it.time, above.time))) bad('87', 'new code called old code', { above: above.text, it: it.text, how: op.how });
    });

    // A backup has all that was known before it began.
    if (old) for (const [to, list] of books) {
      const before = old.books.get(to) ?? [], owed = at(before, old.knownBefore(to, backup.t0));
      if (owed >= 0 && !list[owed]?.isOld) bad('92', 'the backup lacks an acknowledged write', { to, entry: before[owed].text });
    }

    // Nodes, and the 10 s.
    for (const n of of('node')) {
      if (n.state === 'exited' && (!n.told || n.told === 'SIGTERM' && n.code !== 0)) bad('112 116', 'a node ended by itself, or badly on SIGTERM', n);
      if (n.state === 'never ready') bad('112', 'a node did not turn ready', n);
    }
    for (const s of of('status')) if (!s.body.ok) bad('112 117', 'status is not ok at the end', s.body.problems);
    for (const w of of('wait')) {
      const window = wasOwed(w.t0, w.t1, w.edge);
      if (window) bad('11 109 110', 'a write waited over 10 s while service was owed', { ...w, ms: w.t1 - w.t0, fault: of('fault').findLast(f => f.t <= window.t0).name });
    }
    for (const t of of('try').filter(t => t.status > 502 && t.t1 - t.t0 > 9400 && !ops.get(t.id).kids.length)) {
      const window = of('owed').find(it => !it.excused.includes(t.edge) && it.t0 < t.t0 && t.t1 < it.t1);
      if (window) note('a plain write timed out while service was owed', { to: ops.get(t.id).to, ...t, fault: of('fault').findLast(f => f.t <= window.t0).name });
    }
    count('faults', of('fault').length);
    return { books, knownBefore, resent: [...resent].map(id => ({ id })), discarded: [...discarded].map(id => ({ id })) };
  }
}

if (require.main === module) {
  const [dir, examples = 2] = process.argv.slice(2), { breaches, notes, counts, options } = judge(read(dir));
  const show = about => JSON.stringify(about, (key, value) => ['type', 'title', 'k'].includes(key) ? undefined : value)?.replace(/\b1[7-9]\d{11}(\.\d+)?\b/g, t => `@${((t - options.t) / 1000).toFixed(3)}`).slice(0, 1500);
  console.log(JSON.stringify(counts));
  for (const [what, list] of notes) console.log(`note: ${what} x${list.length}${examples > 2 ? `\n    ${show(list[0])}` : ''}`);
  for (const [what, list] of breaches) console.log(`BROKEN ${what} x${list.length}\n${list.slice(0, examples).map(about => `    ${show(about)}`).join('\n')}`);
  console.log(breaches.size ? 'broken' : 'kept');
  process.exitCode = breaches.size ? 1 : 0;
}

module.exports = { read, judge };
