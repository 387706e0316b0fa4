// Prints what raw sockets, SQL, timers, streams, exports and the feed do with odd input. It judges nothing: read its lines.
const fs = require('fs'), http = require('http');
const { check, tmp, say, sleep, until, THREE_NODES, Cluster, SMALL, build, frame, openSocket, nginxBefore, write, read, must, show } = require('../lib');
const { ARCHIVE, Copy, tenure, exportOf, at } = require('../../lib/history');

/** Gives a response whose `text` grows. */
const listen = (to, path, { body, ...options } = {}) => new Promise(resolve => http.request({ host: '127.0.0.1', port: to.http, path, agent: false, ...options }, response => {
  const got = { status: response.statusCode, text: '', end: () => response.destroy() };
  response.setEncoding('utf8').on('data', it => got.text += it).on('end', () => got.state = 'ended').on('error', () => got.state = 'broken');
  resolve(got);
}).on('error', error => resolve({ status: 0, text: error.message })).end(body));

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { ...SMALL, flags: [...SMALL.flags, `--archive=${ARCHIVE}`], apps: [build('survey.ts')] }), { a } = cluster;
  const front = await nginxBefore(cluster), json = JSON.stringify;
  await must(write(a, 'wire/warm/tell', { what: 1 }));
  const silent = await Promise.all([a, front].map(to => listen(to, '/v1/http/wire/slow/', { method: 'POST', body: json(['first ', 70000, 'second']) })));
  const quiet = await listen(front, '/v1/http/wire/warm/');

  let rooms = 0;
  const code = (number, reason = '') => Buffer.concat([Buffer.from([number >> 8, number & 255]), Buffer.from(reason)]), emoji = Buffer.from('a😀b');
  const frames = {
    'odd texts': [frame(1, '\ufeffx'), frame(1, ''), frame(1, 'a\0b\uffff\u2028'), frame(2, '')],
    'a character split over frames, with a ping between': [frame(1, emoji.subarray(0, 3), false), frame(9, 'p'), frame(0, emoji.subarray(3))],
    'text after text that is not UTF-8': [frame(1, 'one'), frame(1, Buffer.from([0xed, 0xa0, 0x80])), frame(1, 'two')],
    'a close within a message': [frame(1, 'part', false), frame(8, code(1000))],
    'text after a close': [frame(1, 'one'), frame(8, code(4001, 'gone')), frame(1, 'two')],
    'a continuation of nothing': [frame(0, 'x'), frame(1, 'two')],
    'a close without a code': [frame(8)],
    'a close with 1005': [frame(8, code(1005))], 'a close with 1012': [frame(8, code(1012))], 'a close with 1014': [frame(8, code(1014))], 'a close with 5000': [frame(8, code(5000))],
    'a close of one byte': [frame(8, 'x')], 'a reason that is not UTF-8': [frame(8, code(1000, Buffer.from([0xff])))],
    'a reserved bit': [frame(0x41, 'x'), frame(1, 'two')], 'a reserved opcode': [frame(3, 'x'), frame(1, 'two')], 'a long ping': [frame(9, 'x'.repeat(126)), frame(1, 'two')],
    '1 MiB and a byte': [frame(1, 'x'.repeat((1 << 20) + 1)), frame(1, 'two')],
    'the object closes with a long reason': [frame(1, `close 4000 ${'😀'.repeat(40)}`), frame(1, 'two')],
    'the object closes with 1006': [frame(1, 'close 1006 x')], 'the object closes with 2000': [frame(1, 'close 2000 x')], 'the object closes with 1014': [frame(1, 'close 1014 x')],
  };
  const report = async (what, room, socket) => {
    await sleep(1500);
    say(`${what}: ${socket.status} ${json(socket.frames.filter(it => it.opcode !== 8).map(it => `${it.opcode}:${it.bytes}`).slice(-5))} ${socket.closed ? `close ${socket.closed.code} ${socket.closed.reason.length}B` : 'open'} ${(await read(a, `wire/${room}/seen`)).text.slice(0, 200)}`);
    socket.tcp.destroy();
  };
  for (const [what, parts] of Object.entries(frames)) {
    const room = `r${++rooms}`, socket = await openSocket(a, `/v1/raw/wire/${room}`);
    socket.tcp.write(Buffer.concat(parts));
    report(what, room, socket);
  }
  await report('a frame with the handshake', 'early', await openSocket(a, '/v1/raw/wire/early?greet=1', { early: frame(1, 'early') }));
  await report('greeted and closed in onConnect', 'bye', await openSocket(a, '/v1/raw/wire/bye?greet=1&bye=1'));
  for (const [room, last] of [['burst', [frame(8, code(1000))]], ['burst-fin', []]]) {
    const socket = await openSocket(a, `/v1/raw/wire/${room}`);
    socket.tcp.end(Buffer.concat([...Array.from({ length: 3000 }, (_, i) => frame(1, `m${i}`)), ...last]));
    await sleep(3000);
    await report(`3,000 messages and the end (${room})`, room, socket);
  }
  for (const [room, end] of [['echo-none', it => it.send(8)], ['echo-lost', it => it.tcp.resetAndDestroy()]]) {
    const socket = await openSocket(a, `/v1/raw/wire/${room}`);
    end(socket);
    await report(`onSocketClose passes its code to closeSocket (${room})`, room, socket);
  }

  const sql = async (name, ...steps) => say(`sql ${name}: ${show(await write(a, `base/${name}/run`, { steps })).slice(0, 330)}`), undone = (...within) => ({ within, fails: true });
  await sql('nest', 'CREATE TABLE t (a UNIQUE)', { within: ['INSERT INTO t VALUES (1)', undone('INSERT INTO t VALUES (2)'), 'INSERT INTO t VALUES (3), (1)'] }, 'SELECT * FROM t');
  say(`an async savepoint: ${show(await write(a, 'base/nest/inAsync'))}`);
  await sql('nest', { within: ['INSERT INTO t VALUES (4)', 'INSERT OR ROLLBACK INTO t VALUES (1)'] }, 'INSERT INTO t VALUES (5)');
  await sql('nest', 'SAVEPOINT statement', 'INSERT INTO t VALUES (6)', 'INSERT INTO t VALUES (6)', 'ROLLBACK TO statement', 'SAVEPOINT open', 'INSERT INTO t VALUES (7)');
  await sql('nest', undone('INSERT INTO t VALUES (8)', 'SAVEPOINT TENURE_SAVEPOINT'), 'SELECT * FROM t');
  await sql('nest', undone('ALTER TABLE t ADD b', 'SELECT * FROM t', 'DROP TABLE t'), 'SELECT * FROM t');
  await sql('first', undone('CREATE TABLE t (a)', 'INSERT INTO t VALUES (1)'), 'CREATE TABLE u (b)', 'INSERT INTO u VALUES (2)');
  await sql('first', 'SELECT * FROM u', 'SELECT * FROM t', 'PRAGMA integrity_check');
  await sql('keys', 'CREATE TABLE p (id INTEGER PRIMARY KEY)', 'CREATE TABLE c (p REFERENCES p DEFERRABLE INITIALLY DEFERRED)');
  await sql('keys', { within: ['INSERT INTO c VALUES (1)'] });
  await sql('keys', undone('INSERT INTO c VALUES (1)'), 'INSERT INTO c VALUES (2)', 'INSERT INTO p VALUES (2)', 'SELECT * FROM c');
  await sql('words', 'CREATE VIRTUAL TABLE f USING fts5(a)', 'CREATE VIRTUAL TABLE r USING rtree(id, x, y)', "INSERT INTO f VALUES ('kept')");
  await sql('words', undone("INSERT INTO f VALUES ('gone')", 'DELETE FROM f WHERE rowid = 1', 'INSERT INTO r VALUES (1, 1, 2)', "SELECT * FROM f('gone')"), "INSERT INTO f VALUES ('new')", "SELECT * FROM f('gone OR kept OR new')", 'SELECT * FROM r');
  await sql('words', "SELECT * FROM f('gone OR kept OR new')", "INSERT INTO f(f) VALUES ('integrity-check')", "SELECT rtreecheck('r')");
  const bulk = size => `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ${size}) INSERT INTO t SELECT i, printf('%3000d', i) FROM n`;
  await sql('spill', 'CREATE TABLE t (a, b)', bulk(1500));
  await sql('spill', undone('DELETE FROM t', bulk(2500)), 'INSERT INTO t VALUES (0, 0)');
  await sql('spill', 'SELECT count(*), sum(b = printf(\'%3000d\', a)) FROM t', 'PRAGMA integrity_check');
  await sql('values', ['SELECT ?, ?, ?, ? / 2, length(?)', '\ufeffx', 1e21, 0.1, 5, 'a\0b'], 'SELECT 9007199254740993, 9e999 > 1, 1e15 * 10');
  await sql('values', ['SELECT ?', 'x\ud83d']);

  for (const what of ['order', 'rejects', 'digest', 'signal']) {
    await write(a, `clock/${what}/start`, { what });
    await sleep(1200);
    await read(a, `clock/${what}/done`);
    say(`timers, ${what}: ${show(await read(a, `clock/${what}/done`))}`);
  }

  const events = await listen(front, '/v1/http/wire/sse/');
  for (const what of ['a\nb\r\u2028', '', null]) await must(write(a, 'wire/sse/tell', { what }));
  await sleep(500);
  say(`events through nginx: ${json(events.text)}`);
  for (const id of ['1', '99', 'x', '1@5']) {
    const resumed = await listen(a, '/v1/http/wire/sse/', { headers: { 'Last-Event-ID': id } });
    await sleep(400);
    say(`Last-Event-ID ${id}: ${json(resumed.text)}`);
  }
  const halves = await listen(a, '/v1/http/wire/halves/', { method: 'POST', body: json(['a\ud83d', '\ude00b']) });
  await until(10, () => halves.state);
  say(`an emoji in two writes: ${halves.status} ${halves.state} ${json(halves.text)}`);

  await must(write(a, 'box/odd/fill'));
  const runs = [['a', 'b', 'clear', 'c'], ['-c', 'c', 'd', '-d'], ['+1', '+2', '+3', '+4', '+5'], ['e', 'drop', 'f', '+6'], ['clear', 'g', 'clear', 'f', '+7', '+8', '+9']];
  const copy = new Copy();
  for (const steps of runs) await must(write(a, 'box/steps/steps', { steps }));
  await copy.catchUp(a, '&type=box');
  const exported = await exportOf(ARCHIVE, '--type=box'), text = fs.readFileSync(`${exported.folder}/objects.jsonl`, 'utf8');
  say(`feed against export: ${json(copy.differences(exported))}; ${copy.textOf('box/steps')}; ${show(await read(a, 'box/steps/show'))}`);
  say(`the export has raw separators: ${/[\u2028\u0085]/.test(text)}. ${text.slice(0, 900)}`);
  const foreign = { xml: { $: { id: '7' }, version: 1, name: 'x' }, text: { $: 'null' }, day: { $: 'Date', '@lang': 'en' }, none: null, nested: { list: [{ $: { id: '1' }, version: ['2.0'] }] } };
  fs.writeFileSync(`${tmp}/in.jsonl`, text.replaceAll('"box/', '"box/copy-') + Object.entries(foreign).map(([key, value]) => `${json({ object: `box/${key}`, entries: [{ map: 'things', key, value }] })}\n`).join(''));
  await tenure('import', `${tmp}/in.jsonl`, at(a));
  const [original, imported] = await Promise.all(['odd', 'copy-odd'].map(it => read(a, `box/${it}/show`)));
  say(`round trip equal: ${original.text === imported.text} ${imported.status}`);
  for (const [key, value] of Object.entries(foreign)) say(`imported ${json(value)}: ${(await read(a, `box/${key}/show`)).text.slice(0, 200)}`);

  await until(80, () => silent.every(it => it.state));
  say(`an effect that is silent for 70 s, on an edge and behind nginx: ${json(silent)}. Quiet events behind nginx: ${quiet.state ?? 'open'}`);
  return 'see the lines above';
});
