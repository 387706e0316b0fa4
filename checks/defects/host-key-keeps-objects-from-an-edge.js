// Happens: whoever has a host's key answers one call with a false redirect. The edge keeps that hint, and cannot reach the object long after that host has gone, while other edges can.
// Should: once the host has gone, every edge serves the object within 10 s. (--control: the answers are passed on unchanged.)
const fs = require('fs'), net = require('net'), tls = require('tls');
const { check, defect, control, sleep, until, say, request, write, must, show, Cluster } = require('./lib');
const { certificate, varint } = require('./lib/secured');

const REPLY = 31, OK = 1, REDIRECT = 21, MOVED = 240, HIGH = 2 ** 40;
const number = (field, value) => Buffer.concat([varint(field * 8), varint(value)]);
const text = (field, value) => Buffer.concat([varint(field * 8 + 2), varint(value.length), Buffer.from(value)]);
const redirect = (holder, tenancy, epoch) => [number(2, REDIRECT), number(4, tenancy), number(5, epoch), text(6, holder)];

/** Fields that are appended to a true reply, and so replace its own. */
const FORGERIES = {
  'a holder that does not exist': () => redirect('nobody', HIGH, 1),
  'no holder, and a high epoch': () => redirect('', 0, HIGH),
  'another host, with a high tenancy and epoch': () => redirect('b', HIGH, HIGH),
  'another host, with no tenancy': () => redirect('b', 0, HIGH),
  'a node that is no host': () => redirect('a', HIGH, HIGH),
  'itself, with a high tenancy': () => redirect('ah', HIGH, HIGH),
  'a result with a high tenancy and epoch': () => [number(2, OK), number(4, HIGH), number(5, HIGH)],
  'a move to the wrong shard': wrongShard => [number(2, MOVED), number(240, wrongShard)],
};

async function passLine(from, to) {
  let line = '';
  while (!line.endsWith('\n')) line += from.read(1) ?? await sleep(5).then(() => { if (from.destroyed) throw new Error('closed'); return ''; });
  to.write(line);
  return line.trim();
}

/** Stands before a node's link port. It opens the connections between a and ah, as ah itself could, and lets `forge` add to ah's replies. */
function intercept(cluster, to, forge) {
  net.createServer({ noDelay: true }, async caller => {
    const callee = net.connect({ host: '127.0.0.1', port: to.port, noDelay: true }), end = () => { caller.destroy(); callee.destroy(); };
    const watched = socket => socket.on('error', end).on('close', end);
    const prefaces = await Promise.all([passLine(watched(caller), watched(callee)), passLine(callee, caller)]).catch(end);
    const from = prefaces && cluster[prefaces[0].split(' ')[1]];
    if (!from) return;
    if ([from.id, to.id].sort().join() !== 'a,ah') return caller.pipe(callee).pipe(caller);
    const inner = [new tls.TLSSocket(caller, { isServer: true, secureContext: tls.createSecureContext(to.keys) }), tls.connect({ socket: callee, ...from.keys })].map(watched);
    const [host, edge] = from.id === 'ah' ? inner : inner.reverse();
    let rest = Buffer.alloc(0);
    edge.pipe(host).on('data', data => {
      for (rest = Buffer.concat([rest, data]); rest.length >= 13 && rest.length >= 13 + rest.readUInt32BE(); rest = rest.subarray(13 + rest.readUInt32BE())) {
        const whole = rest.subarray(0, 13 + rest.readUInt32BE()), frame = Buffer.concat([whole, ...whole[4] === REPLY ? forge() : []]);
        frame.writeUInt32BE(frame.length - 13);
        edge.write(frame);
      }
    });
  }).listen(to.advertised, '127.0.0.1');
}

check(async () => {
  const cluster = await Cluster.start({}), forgeries = [];
  for (const [id, roles] of Object.entries({ a: 'edge,store,coordinator', b: 'edge,host,store,coordinator', c: 'edge,host,store,coordinator', ah: 'host' })) {
    const node = cluster.add(id, roles), folder = await certificate(id, roles);
    const [key, cert] = ['tls.key', 'tls.crt'].map(name => fs.readFileSync(`${folder}/${name}`));
    Object.assign(node, { advertised: node.port + 2, ownFlags: ['--tls-dir', folder], keys: { key, cert, rejectUnauthorized: false } });
    intercept(cluster, node, () => forgeries.pop() ?? []);
  }
  await Promise.all(cluster.nodes.map(node => node.start().ready()));
  const { a, b, ah } = cluster, cases = [];
  await sleep(8000);
  await must(write(b, 'counter/elsewhere/add', { by: 1 }));
  const wrongShard = await cluster.shardOf('counter/elsewhere');
  let count = 0;
  for (const [what, fields] of Object.entries(FORGERIES)) {
    const object = await until(20, async () => {
      const name = `counter/n${count++}`;
      await must(write(a, `${name}/add`, { by: 1 }));
      return (await must(cluster.admin('GET', `objects/${name}`))).owner === 'ah' && name;
    }, 'an object on ah');
    cases.push({ what, object, fields: fields(wrongShard) });
  }
  for (const { object, fields } of cases) {
    if (!control) forgeries.push(fields);
    await request(a, 'GET', `/v1/objects/${object}/get`, { timeout: 300 });
    await until(5, () => !forgeries.length, 'a reply to forge');
    await sleep(300);
  }
  await ah.kill();
  await sleep(15000);

  const lost = [];
  await Promise.all(cases.map(async ({ what, object }) => {
    await must(write(b, `${object}/add`, { by: 1 }));
    let answer;
    await until(30, async () => (answer = await request(a, 'GET', `/v1/objects/${object}/get`)).status === 200);
    say(`${what}: ${show(answer)}`);
    if (answer.status !== 200) lost.push(what);
  }));
  if (lost.length) defect(`45 s after the host had gone, edge a could not reach objects that edge b serves, after one reply that named ${lost.join('; or ')}`);
  return 'edge a serves every object';
});
