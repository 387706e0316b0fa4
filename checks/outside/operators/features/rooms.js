// Two typed Yjs rooms, one with a kept instance, each with four editors, calls and reads. The rooms are in typescript/src/rooms.ts.
// Each edit adds a character of its own, so any text shows which edits it has. `onEdit` refuses "!".
const { now, sleep, until, token } = require('../wire'), { npm } = require('../../../defects/lib/yjs');
const ROOMS = ['ya/room', 'yk/room'], EDITORS = 4, STATUS = { ok: 200, throw: 500, early: 409, reject: 409 };
const sorted = map => JSON.stringify(Object.entries(map).sort());

/** Everybody falls quiet now and then, so that the rooms erase their deleted text. */
const isQuiet = () => now() % 22000 < 9000;

function newCharacter(client, rooms, about) {
  const ch = String.fromCharCode(0x4e00 + client.number());
  for (const to of rooms) client.record('add', { to, ch, ...about });
  return ch;
}

class Editor {
  doc = new (npm('yjs').Doc)(); text = this.doc.getText('text'); map = this.doc.getMap('map'); isRefused = false;

  constructor(client, to) {
    const [type, name] = to.split('/'), url = () => `ws://127.0.0.1:${client.load.edge().http}/v1/yjs/${type}`, bearer = token().Authorization?.slice('Bearer '.length);
    this.who = `editor${client.number()}`;
    this.record = (is, line) => client.record(is, { to, who: this.who, ...line });
    this.provider = new (npm('y-websocket').WebsocketProvider)(url(), name, this.doc, { WebSocketPolyfill: npm('ws'), disableBc: true, params: bearer ? { access_token: bearer } : {} });
    this.provider.on('connection-close', event => { this.provider.serverUrl = url(); if (!this.isRefused) this.record('closed', { code: event?.code }); });
    this.doc.on('update', (_, origin) => { if (origin === this.provider && !this.isRefused) this.record('saw', { text: this.text.toString(), t: now() }); });
  }

  leave() { this.provider.destroy(); this.doc.destroy(); this.record('left'); }
}

/** Returns the editor that is there at the end. */
async function edit(client, to) {
  const { d } = client;
  let me = new Editor(client, to), backAt = 0;
  await client.repeat(600, async () => {
    if (backAt && now() > backAt) { backAt = 0; me.provider.connect(); }
    if (isQuiet() && !backAt) return;
    const x = d.next(), at = d.below(me.text.length), key = `k${d.below(4)}`;
    if (x < 0.45 || !me.text.length) me.text.insert(d.below(me.text.length + 1), newCharacter(client, [to], { by: me.who }));
    else if (x < 0.7) { me.record('remove', { ch: me.text.toString()[at] }); me.text.delete(at, 1); }
    else if (x < 0.75) me.text.format(at, 1, { bold: d.pick([true, null]) });
    else if (x < 0.85) me.map.set(key, d.chance(0.5) ? new (npm('yjs').Array)() : d.below(99));
    else if (x < 0.94) me.map.get(key)?.push?.([d.below(99)]);
    else if (x < 0.97) { me.provider.disconnect(); backAt = now() + d.pick([100, 3000, 16000]); }
    else if (!backAt) {
      if (x < 0.99) { me.isRefused = true; me.record('forbidden'); me.text.insert(0, '!'); await sleep(1000); }
      me.leave(); me = new Editor(client, to);
    }
  });
  if (backAt) me.provider.connect();
  return me;
}

async function read(client, to) {
  const t0 = now(), { status, body } = await client.insist('GET', `/v1/objects/${to}/text`);
  client.record('answer', { to, status, end: 'ok', detail: body?.detail });
  if (status === 200) client.record('saw', { to, who: 'read', text: body.text, mirror: body.mirror, t0, t: now() });
  return body;
}

/** Edits by a method or by the HTTP handler. Some also edit the other room, and some then fail. */
function call(client, to) {
  const { d } = client;
  let text = '';
  return client.repeat(500, async () => {
    if (isQuiet() || d.chance(0.5)) { text = (await read(client, to)).text; return; }
    const t0 = now(), end = d.pick(['ok', 'ok', 'ok', 'ok', 'early', 'reject', 'throw']), also = d.chance(0.2) ? ROOMS.find(it => it !== to) : '', remove = text && d.chance(0.4) ? d.pick([...text]) : '';
    if (remove && end === 'ok') client.record('remove', { to, ch: remove });
    const add = newCharacter(client, also ? ROOMS : [to], { by: 'call', isRefused: end !== 'ok' });
    const { status, body } = await client.insist('POST', `/v1/${d.pick(['objects', 'http'])}/${to}/edit`, { add, remove, at: d.below(9999), end, also });
    client.record('answer', { to, status, end, detail: body?.detail });
    if (status === 200) client.record('saw', { to, who: 'call', text: body, t0, t: now() });
  });
}

async function run(client) {
  process.setMaxListeners(0); // Each provider listens for the process's exit.
  const teams = await Promise.all(ROOMS.map(to => Promise.all([call(client, to), ...Array.from({ length: EDITORS }, () => edit(client, to))])));
  await Promise.all(ROOMS.map(async (to, i) => {
    const editors = [...teams[i].slice(1), new Editor(client, to)], shown = editor => `${editor.text.toString()} ${sorted(editor.map.toJSON())}`;
    let room, text;
    await until(60, async () => {
      const body = await read(client, to);
      ({ text } = body); room = `${text} ${sorted(JSON.parse(body.map ?? '{}'))}`;
      return editors.every(it => shown(it) === room);
    }, 1000);
    client.record('end', { to, text, room, editors: editors.map(shown) });
    for (const editor of editors) editor.leave();
  }));
}

/** A character counts as saved once anybody but its author has seen it. Only a read or a call, which has a `t0`, must show all that was saved before. */
function judgeText(l, characters, { bad, count }) {
  const shown = new Set(l.text), about = ch => ({ ...l, text: undefined, mirror: undefined, ch, ...characters.get(ch) });
  count(`text of ${l.to}`);
  if (shown.size < l.text.length) bad('7 183', 'a room has a character twice', l);
  if (l.mirror !== undefined && l.mirror !== l.text) bad('149', 'onEdit has not seen what the room has', l);
  for (const ch of shown) {
    const it = characters.get(ch);
    if (!it || it.isRefused) bad('149 183', 'a refused edit was shown', about(ch));
    else if (it.by !== l.who) it.savedAt ??= l.t;
    if (it?.goneAt < l.t0) bad('3 127', 'deleted text is back', about(ch));
  }
  for (const [ch, it] of characters) {
    if (!(it.savedAt < l.t0) || shown.has(ch)) continue;
    if (it.isRemoved) it.goneAt ??= l.t; else bad('2 127', 'saved text is missing', about(ch));
  }
}

function judge(lines, verdict) {
  const { bad, count } = verdict;
  for (const to of ROOMS) {
    const characters = new Map(), left = new Set();
    for (const l of lines.filter(it => it.to === to)) {
      if (l.is === 'add') characters.set(l.ch, { by: l.by, isRefused: l.isRefused });
      if (l.is === 'remove' && characters.has(l.ch)) characters.get(l.ch).isRemoved = true;
      if (l.is === 'left') left.add(l.who);
      if (l.is === 'forbidden') count('refused edit');
      if (l.is === 'saw') judgeText(l, characters, verdict);
      if (l.is === 'closed' && l.code >= 4400) bad('127', `a sound editor got ${l.code}`, l);
      if (l.is === 'answer' && l.status !== STATUS[l.end]) bad('6', `a room's call got ${l.status}`, l);
      if (l.is !== 'end') continue;
      count(`end of ${to}`);
      if (l.editors.some(it => it !== l.room)) bad('29', 'an editor and its room differ in the end', l);
      for (const [ch, it] of characters) if (!it.isRefused && !it.isRemoved && !left.has(it.by) && !l.text?.includes(ch)) bad('29', 'an edit never reached its room', { to, ch, ...it });
    }
  }
}

function spoils(lines, edit) {
  const [to] = ROOMS, last = lines.findLast(l => l.is === 'saw' && l.who === 'read' && l.to === to), of = is => lines.filter(l => l.is === is && l.to === to);
  const removed = new Set(of('remove').map(l => l.ch)), early = of('saw').filter(l => l.who === 'read' && l.t < last.t0 - 20000).map(l => l.text).join('');
  const kept = [...early].find(ch => !removed.has(ch)), gone = [...early].find(ch => !early.slice(early.length >> 1).includes(ch) && !last.text.includes(ch));
  const reading = text => edit(l => l === last, l => ({ ...l, text, mirror: text })), byCall = of('add').find(l => l.by === 'call' && !l.isRefused && !removed.has(l.ch)).ch;
  return {
    'character twice': () => reading(last.text + kept),
    'refused edit was shown': () => reading(last.text + of('add').find(l => l.isRefused).ch),
    'deleted text is back': () => reading(last.text + gone),
    'saved text is missing': () => reading(last.text.replace(kept, '')),
    'onEdit has not seen': () => edit(l => l === last, l => ({ ...l, mirror: '' })),
    'sound editor got': () => edit(l => l.is === 'closed', l => ({ ...l, code: 4409 })),
    "room's call got": () => edit(l => l.is === 'answer' && l.status === 409, l => ({ ...l, status: 200 })),
    'differ in the end': () => edit(l => l.is === 'end', l => ({ ...l, editors: [''] })),
    'never reached its room': () => edit(l => l.is === 'end' && l.to === to, l => ({ ...l, text: l.text.replace(byCall, '') })),
  };
}

module.exports = { run, judge, spoils, needs: ['refused edit', ...ROOMS.flatMap(to => [`text of ${to}`, `end of ${to}`])] };
