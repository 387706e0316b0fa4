// Many rooms each have one or two changes during a fault, and then fall silent, so nothing later covers up a lost message.
// Every subscription of our clients should end with all events, and every view and presence hook with just those who are there.
// It needs `npm ci && npx tsc` in clients/typescript. SEED, MINUTES, FAULTS and FLAGS vary it.
const { spawn } = require('child_process'), fs = require('fs'), path = require('path');
const { tmp, children, sleep, say, until, together, request, jar } = require('./lib');
const { ownNetwork, packetFilter, startCluster } = require('./lib/outage');
const { SECRET, token, bearer } = require('./lib/secured');
ownNetwork();
let seed = 0;
const random = () => require('crypto').createHash('md5').update(`${process.env.SEED} ${seed++}`).digest().readUInt32BE() / 2 ** 32, pick = list => list[Math.floor(random() * list.length)];
const end = status => { children.forEach(child => child.kill('SIGKILL')); if (!status) fs.rmSync(tmp, { recursive: true, force: true, maxRetries: 20 }); process.exit(status); };
process.on('uncaughtException', error => { console.log(error); end(2); }).on('SIGTERM', () => end(2));

(async () => {
  const { Tenure, RefusedError } = await import(path.resolve('clients/typescript/dist/index.js'));
  const file = (name, text) => { fs.writeFileSync(`${tmp}/new`, text); fs.renameSync(`${tmp}/new`, `${tmp}/${name}`); return `${tmp}/${name}`; };
  const drop = packetFilter(), ALL = 'edge,host,store,coordinator';
  const flags = ['--partitions', '1', '--edge-threads', '2', '--jwt-secret-file', file('secret', SECRET), '--admin-token-file', file('admin', SECRET + 'a'),
    '--rtt', 'a-b=30,a-c=60,b-c=90', ...process.env.FLAGS?.split(' ') ?? []];
  const cluster = await startCluster({ a: ALL, b: ALL, c: ALL, a2: 'edge' }, { flags, apps: [await jar('Halls.java')], heap: '700m' }), { nodes } = cluster;
  const restart = node => { process.setgid(1001 + nodes.indexOf(node)); node.start(); process.setgid(0); return node.ready(); };
  process.setgid(0);
  const edgesFrom = first => nodes.map((_, i) => `http://127.0.0.1:${nodes[(first + i) % nodes.length].http}`);
  const tokens = {}, renew = () => Object.assign(tokens, { short: token('s', 'write:*/*', 30), shortReader: token('s', 'read:*/*', 30) }) && file('short', tokens.short);
  Object.assign(tokens, { long: token('l', 'write:*/*'), reader: token('r', 'read:*/*') });
  file('long', tokens.long);
  file('reader', tokens.reader);
  renew();
  setInterval(renew, 1000);
  const client = (kind, options) => new Tenure({ edges: edgesFrom(Math.floor(random() * 4)), token: () => tokens[kind], ...options });

  let complaints = 0, serial = 0;
  const wrong = text => { if (complaints++ < 200) say(`WRONG ${text}`); };
  const hear = (sub, data, seq) => { if (seq !== sub.events.push(data)) wrong(`${sub.room.id}: event ${seq} in place ${sub.events.length}`); };
  const java = spawn(`${process.env.JAVA_HOME}/bin/java`, ['-Xmx256m', '-XX:TieredStopAtLevel=1', '-cp', 'tools/target/lib/*', `${__dirname}/lib/JavaSubscribers.java`], { stdio: ['pipe', 'pipe', 'inherit'] }), inJava = {};
  children.push(java);
  require('readline').createInterface(java.stdout).on('line', line => {
    const [id, what, seq, data] = line.split(' '), sub = inJava[id];
    if (what === 'event') hear(sub, data, Number(seq));
    else if (what === 'ended') { wrong(`${sub.room.id}: Java ${line}`); sub.room.subs.delete(sub); }
    else sub.edge = what === 'up' && seq;
  });

  function join(room, mayBeJava) {
    const kind = pick(room.kinds), sub = { room, events: [], data: null, kind, messages: new Set() };
    room.subs.add(sub);
    if (mayBeJava && kind !== 'shortReader' && random() < 0.25) {
      inJava[++serial] = sub;
      return java.stdin.write(`${serial} ${room.type} ${room.name} ${edgesFrom(Math.floor(random() * 4))} ${tmp}/${kind}\n`);
    }
    sub.isViewer = random() < 0.7;
    sub.it = client(kind).object(room.type, room.name).subscribe({
      after: 0, parameters: random() < 0.5 ? { quiet: '1' } : {}, onEvent: (data, seq) => hear(sub, data, seq), onPresence: sub.isViewer ? view => sub.view = view : undefined,
      onConnection: edge => { sub.edge = edge; sub.view = undefined; },
      onMessage: id => { if (sub.messages.has(id)) wrong(`${room.id}: a ${kind} socket was greeted twice`); sub.messages.add(id); },
    });
    sub.it.closed.catch(error => { wrong(`${room.id}: TypeScript ended: ${error}`); room.subs.delete(sub); });
  }
  async function post(room, later) {
    const id = `p${++serial}`;
    try {
      const object = client('long', { timeoutMs: pick([1500, 30000, 30000]) }).object(room.type, room.name);
      const seq = await (later ? object.call('postLater', { id, millis: Math.floor(random() * 9000) }) : object.call('post', { id }));
      room.acked.set(id, seq);
      room.isUsed = true;
    } catch (error) { if (error instanceof RefusedError) room.refused.add(id); }
  }
  const typed = room => [...room.subs].filter(sub => sub.it);
  const actions = {
    post, post2: post, later: room => post(room, true), join: room => typed(room).length < 4 && join(room),
    leave(room) { const sub = pick(typed(room)); sub?.it.close(); room.subs.delete(sub); },
    show(room) { const sub = pick(typed(room).filter(it => it.isViewer)); sub?.it.setPresence(sub.data = ++serial); },
    move: room => request(pick(nodes), 'POST', `/v1/admin/objects/${room.id}/move`, { headers: bearer(SECRET + 'a'), body: JSON.stringify({ home: pick(['a', 'b', 'c']) }) }),
  };
  const rooms = [];
  async function newRoom() {
    const type = pick(['hall', 'hooked-hall']), name = random() < 0.3 ? await client('long').newName() : `r${++serial}`;
    const kinds = pick([['long'], ['long', 'reader'], ['reader'], ['reader'], ['short', 'shortReader', 'long']]);
    const room = { type, name, id: `${type}/${name}`, kinds, subs: new Set(), acked: new Map(), refused: new Set(), did: [] };
    rooms.push(room);
    return room;
  }
  for (let i = 0; i < 80; i++) { const room = await newRoom(); for (let n = 0; n <= i % 3; n++) join(room, true); await sleep(50); }

  /** What is not yet right in a room. It sends nothing. */
  function lack(room) {
    const subs = [...room.subs], viewers = subs.filter(sub => sub.isViewer);
    for (const sub of subs) {
      if (!sub.edge) return `a ${sub.it ? 'TypeScript' : 'Java'} subscriber is not connected`;
      for (const id of room.acked.keys()) if (!sub.events.includes(id)) return `a ${sub.kind} subscriber at ${sub.edge} lacks ${id}`;
    }
    if (!room.isUsed) return;
    for (const { view, edge } of viewers) {
      if (!view) return `a viewer at ${edge} has no view`;
      if (view.count !== viewers.length || Object.keys(view.peers).length !== viewers.length || viewers.some(it => view.peers[it.view?.id] !== it.data)) {
        return `view at ${edge} is ${JSON.stringify(view)}, for ${JSON.stringify(viewers.map(it => [it.view?.id, it.data, it.edge]))}`;
      }
    }
  }
  async function lackInState(room) {
    const state = await client('long').object(room.type, room.name).read('state');
    if (new Set(state.posts).size !== state.posts.length) return 'a post applied twice';
    for (const id of room.refused) if (state.posts.includes(id)) return `${id} was refused and applied`;
    for (const [id, seq] of room.acked) if (seq ? state.posts[seq - 1] !== id : !state.posts.includes(id)) return `${id} is lost`;
    for (const sub of room.subs) if (sub.events.join() !== state.posts.join()) return `events ${sub.events} for posts ${state.posts}`;
    if (state.wrong.length > (room.told ?? 0)) { room.told = state.wrong.length; wrong(`${room.id}: ${state.wrong}`); }
    if (room.type !== 'hall' && state.here.length !== room.subs.size) return `the hook has ${state.here.length} of ${room.subs.size} sockets`;
  }

  const both = (x, y) => [[x, y], [y, x]], dropFor = async (links, ms) => { drop(links); await sleep(ms); drop([]); };
  const faults = {
    none: () => sleep(2000),
    async kill(x, _, ms) { await x.kill(); await sleep(ms / 2); await restart(x); },
    async term(x) { await x.kill('SIGTERM'); await restart(x); },
    async pause(x, _, ms) { x.child.kill('SIGSTOP'); await sleep(ms); x.child.kill('SIGCONT'); },
    cut: (x, y, ms) => dropFor(both(x, y), ms),
    oneWay: (x, y, ms) => dropFor([[x, y]], ms),
    isolate: (x, _, ms) => dropFor(nodes.filter(y => y !== x).flatMap(y => both(x, y)), ms),
    deaf: (x, _, ms) => dropFor(nodes.filter(y => y !== x).map(y => [y, x]), ms),
    async detourBreaks(x, y, ms) {
      const z = pick(nodes.filter(it => it !== x && it !== y));
      drop(both(x, y)); await sleep(4000); await dropFor([...both(x, y), ...both(z, pick([x, y]))], ms / 2);
    },
    async resets(x, _, ms) { for (const stop = Date.now() + Math.min(ms, 6000); Date.now() < stop; await sleep(400)) { drop([[pick(nodes), x]]); await sleep(150); spawn('ss', ['-K', `dport = :${x.port}`], { stdio: 'ignore' }); await sleep(50); drop([]); } },
  };
  await sleep(8000);
  for (const stop = Date.now() + 60000 * (process.env.MINUTES ?? 3); Date.now() < stop;) {
    const fault = pick(process.env.FAULTS?.split(',') ?? Object.keys(faults)), x = pick(nodes), y = pick(nodes.filter(it => it !== x)), ms = pick([800, 2000, 4000, 7000, 12000, 24000]);
    await together(6, newRoom);
    const act = async room => {
      room.did = [];
      for (let n = pick([1, 1, 2, 3]); n > 0; n--) {
        await sleep(random() < 0.5 ? random() * 900 : random() * ms / 2);
        const action = room.subs.size ? pick(Object.keys(actions)) : 'join';
        room.did.push(action);
        await Promise.race([actions[action](room), sleep(action === 'move' ? 0 : 40000)]);
      }
    };
    await Promise.all([...rooms.map(act), sleep(500).then(() => faults[fault](x, y, ms))]);
    const since = Date.now();
    await until(40, () => !rooms.some(lack));
    const took = Date.now() - since;
    for (const room of rooms.filter(lack)) if (!await until(5, () => !lack(room))) wrong(`${room.id} after ${room.did}: ${lack(room)}`);
    await Promise.all(rooms.map(async room => {
      let found;
      for (let i = 0; i < 25 && (found = await lackInState(room)); i++) await sleep(1000);
      if (found) wrong(`${room.id} after ${room.did}: ${found}`);
    }));
    say(`${fault} ${x.id} ${y.id} ${ms} ms: ${rooms.length} rooms settled in ${took} ms; ${complaints} complaints`);
    for (const node of nodes) if (!node.alive) throw new Error(`${node.id} ended: ${node.lastWords}`);
  }
  say(`${rooms.reduce((sum, room) => sum + room.acked.size, 0)} posts; logs in ${tmp}`);
  end(complaints ? 1 : 0);
})();
