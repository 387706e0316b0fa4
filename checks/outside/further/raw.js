// Promises 140 to 142. Raw sockets write, echo, broadcast and fail in three rooms, through a crash, pauses, a cut and moves.
// Each note that the object sends names its receivers, so a socket's gaps can be looked up. `node raw.js` spoils a record in each way that the judge must catch.
const { sleep, until, file } = require('../util');

/** Notes that are not saved come after the saved one with their count. */
const placeOf = ({ text, count }) => 2 * count + (text[0] === 'w' ? 0 : 1);
const RECONNECT = [1006, 1012, 1013];

/** A socket has `sent` texts, `got` notes, its `id` if it was greeted, and its `code` if it has closed. */
function judge(sockets, { saved, open, closes }, expect) {
  const savedTexts = saved.map(({ text }) => text), isSaved = new Set(savedTexts), owed = new Map();
  const real = new Map([...saved, ...sockets.flatMap(({ got }) => got)].map(note => [note.text, note]));
  for (const note of real.values()) for (const id of note.to) file(owed, id, note);
  expect(140, isSaved.size === saved.length, 'a message was applied twice');
  for (const { id, sent, got, code } of sockets) {
    const own = new Set(sent), failed = sent.findIndex(text => text[0] === 'x'), allowed = failed < 0 ? sent : sent.slice(0, failed), about = `${id}, closed with ${code},`;
    const isPrefix = (part, whole) => part.every((text, i) => text === whole[i]) && (code || part.length === whole.length);
    expect(140, isPrefix(savedTexts.filter(text => own.has(text)), allowed.filter(text => text[0] === 'w')), `${about} has a write that is missing or out of order`);
    expect(140, isPrefix(got.map(({ text }) => text).filter(text => own.has(text)), allowed), `${about} has a message that is unanswered or out of order`);
    const texts = new Set(got.map(({ text }) => text)), reached = got.length ? placeOf(got.at(-1)) : 0;
    expect(141, got.every(({ text, count }) => text[0] !== 'x' && (text[0] === 'w' ? savedTexts[count - 1] === text : count <= saved.length)), `${about} got something that was not saved`);
    expect(141, texts.size === got.length && got.every((note, i) => note.to.includes(id) && (!i || placeOf(got[i - 1]) <= placeOf(note))), `${about} got a note twice, out of order, or for another`);
    const missed = (owed.get(id) ?? []).filter(note => !texts.has(note.text) && (!code || placeOf(note) < reached));
    expect(141, !missed.length, `${about} has missed ${missed.slice(0, 3).map(({ text }) => text)}`);
    expect(142, !code || code === 'ours' || RECONNECT.includes(code) || code === 4409 && failed >= 0, `${about} had no reason for that code`);
    if (id) expect(142, open.includes(id) === !code && (closes[id] ?? 0) === (code ? 1 : 0), `${about} is listed: ${open.includes(id)}, and its hook ran ${closes[id]} times`);
  }
}

let count = 0;

module.exports = ({ cluster, client, load, say, expect, call, during, usual }) => ({
  async 'raw-sockets'() {
    const { dice } = load, rooms = [['exchange', 'we'], ['exchange', 'wbbe'], ['kept-exchange', 'wbe']].map(([type, kinds]) => ({ path: `${type}/raw-${count++}`, kinds, sockets: [] }));
    const quiet = { path: `exchange/raw-${count++}`, sockets: [] };
    let texts = 0;

    async function connect(room, edge = dice.pick(cluster.edges)) {
      const socket = { sent: [], got: [], edge, link: undefined };
      socket.link = await client.socket(edge, `/v1/raw/${room.path}`, frame => frame.you ? socket.id = frame.you : socket.got.push(frame), code => socket.code = code);
      if (socket.link) room.sockets.push(socket);
      return socket.link && socket;
    }

    function send(socket, kind) {
      socket.sent.push(`${kind}${texts++}`);
      socket.link.send(socket.sent.at(-1));
    }

    async function visit(room) {
      const socket = await connect(room);
      for (let left = dice.between(20, 200); socket && !socket.code && left > 0; left--, await sleep(dice.between(0, 120))) {
        for (let burst = dice.below(3); burst >= 0; burst--) send(socket, dice.chance(0.002) ? 'x' : dice.pick([...room.kinds]));
      }
      // Some stay to the end, and only listen.
      if (socket && dice.chance(0.8)) socket.link.close();
      await sleep(200);
    }

    async function moves() {
      for (const home of ['b', 'c', 'a']) {
        await Promise.all([...rooms, quiet].map(({ path }) => client.request(dice.pick(cluster.edges), 'POST', `/v1/admin/objects/${path}/move`, { body: { home } })));
        await sleep(2000);
      }
    }

    // Nothing is under way in the quiet room, so its sockets have to outlive the moves.
    const waiting = await Promise.all(cluster.edges.map(edge => connect(quiet, edge)));
    await during(moves().then(async () => {
      waiting.forEach(socket => socket && send(socket, 'w'));
      expect(142, await until(15, () => waiting.every(socket => socket?.got.length === waiting.length)), 'an idle socket has not outlived the moves of its object');
    }).then(usual.kill).then(usual.stutter).then(usual['isolate-region']), 15, i => visit(rooms[i % rooms.length]));

    for (const room of [...rooms, quiet]) await call(`${room.path}/records`);
    await sleep(25000); // An owner waits 10 s for an edge to come back.
    for (const { path, sockets } of [...rooms, quiet]) {
      const { body } = await call(`${path}/records`);
      for (const { id, sent, got, code, edge } of sockets) client.record('raw', { path, id, edge: edge.id, sent, got: got.map(({ text }) => text), code });
      expect(140, body?.saved?.length, `${path} could not be read at the end, or is empty`);
      if (body?.saved) judge(sockets, body, expect);
      const codes = sockets.reduce((all, { code = 'open' }) => ({ ...all, [code]: (all[code] ?? 0) + 1 }), {});
      say(`${path} has ${body?.saved?.length} writes, and its sockets got ${sockets.reduce((sum, { got }) => sum + got.length, 0)} notes: ${JSON.stringify(codes)}`);
      sockets.forEach(({ link }) => link.close());
    }
  },
});

if (require.main === module) {
  const sound = () => {
    const [w1, b2, w3] = [['w1', 1], ['b2', 1], ['w3', 2]].map(([text, count]) => ({ text, count, to: ['A', 'B'] }));
    return { a: { id: 'A', sent: ['w1', 'b2', 'w3'], got: [w1, b2, w3] }, b: { id: 'B', sent: [], got: [w1, b2, w3], code: 1012 }, saved: [w1, w3], open: ['A'], closes: { B: 1 } };
  };
  const breaks = spoil => { const record = sound(); let broken = 0; spoil(record); judge([record.a, record.b], record, (_, ok) => broken += !ok); return broken > 0; };
  const spoilers = [r => r.saved.push(r.saved[0]), r => r.saved.pop(), r => r.saved.reverse(), r => r.b.got.splice(1, 1), r => r.b.got.shift(), r => r.a.got.pop(), r => r.b.got.push(r.b.got[2]),
    r => r.b.got.reverse(), r => r.a.sent.splice(1, 0, 'x9'), r => r.b.code = 1011, r => r.closes.B = 2, r => r.closes = {}, r => r.open.push('B'), r => { r.b.got.pop(); r.b.code = undefined; r.open.push('B'); r.closes = {}; }];
  const uncaught = spoilers.filter(spoil => !breaks(spoil));
  console.log(breaks(() => {}) ? 'the sound record was refused' : uncaught.length ? `not caught: ${uncaught.join('; ')}` : `ok: all ${spoilers.length} were caught`);
  process.exitCode = Number(breaks(() => {}) || uncaught.length > 0);
}
