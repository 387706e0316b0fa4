// Yjs rooms of three kinds, raw sockets and streams of events, through two sites and one region's edge, while nodes are killed and paused.
// It checks that editors, a newcomer and the room's own code agree, that no refused or rolled-back item is ever seen, that a read has what an editor had before it,
// and that raw sockets and streams get the saved lines without a gap or a repeat. DURATION sets the length. This needs the package registry.
const http = require('http');
const { check, defect, say, sleep, until, Cluster, THREE_NODES, SMALL, write, read, must, newKey, build, npm, editor } = require('../lib');

process.setMaxListeners(0); // each y-websocket provider adds one
const below = n => Math.floor(Math.random() * n), oneOf = list => list[below(list.length)];

check(async () => {
  const cluster = await Cluster.start({ ...THREE_NODES, s: 'edge', t: 'edge' }, { apps: [await build('lists.ts')], ...SMALL }), { a, s, t, nodes } = cluster;
  const edges = [s, t, a], counts = { edits: 0, appends: 0, reads: 0, rude: 0, lines: 0, closes: {} };
  let isOver = false, serial = 0;
  const persist = async attempt => { for (;;) { const answer = await attempt(oneOf(edges)); if (answer.status && !answer.body?.retryable) return answer; } };
  const loop = async (pause, work) => { while (!isOver) { await work(); await sleep(below(pause)); } };

  async function room(type) {
    const editors = await Promise.all(edges.map(node => editor(node, type, 'x'))), expected = new Set(), itemsOf = ({ doc }) => doc.getArray('items').toArray();
    for (const { doc } of editors) doc.on('update', () => {
      if (doc.getMap('rude').size || itemsOf({ doc }).some(item => item.startsWith('undone'))) defect(`an editor of ${type} got a change that was refused or rolled back`);
    });
    const watcher = await editor(t, type, 'x');
    await Promise.all([
      ...editors.map(({ doc }) => loop(200, () => {
        const item = `edit ${++serial}`;
        doc.getArray('items').insert(below(doc.getArray('items').length + 1), [item]);
        if (!below(40)) doc.getMap('ballast').set(`${below(2)}`, 'e'.repeat(oneOf([30_000, 70_000, 200_000, 600_000])));
        expected.add(item); counts.edits++;
      })),
      loop(300, async () => {
        const regrets = !below(4), item = `${regrets ? 'undone' : 'own'} ${++serial}`, key = newKey(), isCalled = !below(3), ballast = below(15) ? 0 : 200_000;
        const { status, text } = await persist(node => isCalled ? write(node, `plain/of-${type}/through`, { type, name: 'x', item, regrets }, { key, seconds: 3 }) : write(node, `${type}/x/append`, { item, regrets, ballast }, { key, seconds: 3 }));
        if (status !== (regrets ? 409 : 200)) defect(`an append to ${type} got ${status} ${text}`);
        if (!regrets) { expected.add(item); counts.appends++; }
      }),
      loop(500, async () => {
        const before = itemsOf(watcher), now = new Set(await must(persist(node => read(node, `${type}/x/items`, { seconds: 3 }))));
        if (before.some(item => !now.has(item)) || [...now].some(item => item.startsWith('undone'))) defect(`a read of ${type} lacks what an editor had, or has an undone item`);
        counts.reads++;
      }),
      type !== 'plain' && loop(4000, async () => {
        const { doc, provider } = await editor(oneOf(edges), type, 'x').catch(() => ({}));
        doc?.getMap('rude').set('word', true); counts.rude++;
        await sleep(500);
        provider?.destroy();
      }),
    ]);
    const all = [...editors, await editor(s, type, 'x')], state = async () => [...all.map(itemsOf), await must(read(a, `${type}/x/items`))];
    if (!await until(60, async () => (await state()).every((items, _, [first]) => items.length === expected.size && `${items}` === `${first}` && items.every(item => expected.has(item))))) {
      defect(`${type} should have ${expected.size} items, and its copies have ${(await state()).map(items => items.length)}`);
    }
  }

  const heard = new Map(), applied = [];
  function hear(line, last, who) {
    const number = parseInt(line), text = line.slice(line.indexOf(' ') + 1);
    if (last !== undefined && number !== last + 1) defect(`${who} got line ${number} after ${last}`);
    if (text !== 'hello' && (heard.get(number) ?? text) !== text) defect(`line ${number} was both ${heard.get(number)} and ${text}`);
    if (text !== 'hello') heard.set(number, text);
    return number;
  }
  const raw = node => loop(300, () => new Promise(resolve => {
    const socket = new (npm('ws'))(`ws://127.0.0.1:${node.http}/v1/raw/relay/x`), id = applied.push(0);
    let last, sent = 0;
    const sending = setInterval(() => isOver || !below(400) ? socket.close(1000) : socket.readyState === 1 && socket.send(`${id}:${++sent}`), 60);
    socket.on('message', data => last = hear(`${data}`, last, 'a raw socket')).on('error', () => {})
      .on('close', code => { counts.closes[code] = (counts.closes[code] ?? 0) + 1; clearInterval(sending); resolve(); });
  }));
  async function stream() {
    let last = -1;
    await loop(300, () => new Promise(resolve => {
      const outgoing = http.get({ host: '127.0.0.1', port: oneOf(edges).http, path: '/v1/http/relay/x/events', headers: { 'Last-Event-ID': last + 1 }, agent: false }, response => {
        let rest = '';
        response.setEncoding('utf8').on('error', () => {}).on('data', data => {
          const events = (rest + data).split('\n\n');
          rest = events.pop();
          for (const event of events) if (response.statusCode === 200 && /^data: /m.test(event)) last = hear(JSON.parse(/^data: (.*)/m.exec(event)[1]), last, 'a stream');
        });
      }).on('error', () => {}).on('close', resolve);
      setTimeout(() => outgoing.destroy(), below(20000));
    }));
  }

  const load = Promise.all([...['plain', 'judged', 'kept'].map(room), ...edges.map(raw), raw(s), stream(), stream()]);
  for (const end = Date.now() + 1000 * (process.env.DURATION ?? 120); Date.now() < end;) {
    await sleep(8000);
    const node = oneOf([...nodes, ...nodes.slice(0, 3)]), pauses = below(2);
    if (pauses) {
      node.child.kill('SIGSTOP');
      await sleep(1000 + below(6000));
      node.child.kill('SIGCONT');
    } else {
      await node.kill(oneOf(['SIGKILL', 'SIGTERM']));
      await node.start().ready();
    }
    say(`${node.id} was ${pauses ? 'paused' : 'restarted'}; ${JSON.stringify({ ...counts, lines: heard.size })}`);
  }
  isOver = true;
  await load;
  const lines = [];
  for (let page; (page = await must(read(a, `relay/x/lines?from=${lines.length}`))).length;) lines.push(...page);
  for (const [number, text] of heard) if (lines[number] !== text) defect(`line ${number} was shown as ${text}, and is ${lines[number]}`);
  for (const [id, number] of lines.map(line => line.split(':').map(Number))) if (number !== ++applied[id - 1]) defect(`socket ${id}'s message ${number} applied out of turn`);
  if (!await until(30, async () => await must(read(a, 'relay/x/sockets')) === 0)) defect('closed sockets are still listed');
  return `${counts.edits} edits, ${counts.appends} appends, ${counts.reads} reads and ${lines.length} lines were right`;
}, 900);
