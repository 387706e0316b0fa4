// What certificates.js and credentials.js share: edges that join for a while and are not part of the record, and raw connections to a node's link port.
const fs = require('fs'), net = require('net'), tls = require('tls'), { spawn, execFile } = require('child_process'), run = require('util').promisify(execFile);
const { sleep, until } = require('../util');

const PORTS_OF_NODES = 18, MOST_GUESTS = 7;
let count = 0;

const keysIn = folder => ({ key: fs.readFileSync(`${folder}/tls.key`), cert: fs.readFileSync(`${folder}/tls.crt`) });

/** Gives the first line that comes, and leaves the rest unread. Gives nothing if the connection ends first. */
const firstLine = tcp => new Promise(resolve => {
  let line = '';
  const read = () => {
    for (let byte; byte = tcp.read(1); line += byte) if (byte[0] === 10) { tcp.off('readable', read); return resolve(line); }
  };
  tcp.on('readable', read).on('close', () => resolve());
});

/** A link's frames: the body's length, a kind, two mailboxes, and the body. */
function onFrames(stream, onFrame) {
  let rest = Buffer.alloc(0);
  stream.on('data', data => {
    for (rest = Buffer.concat([rest, data]); rest.length >= 13 && rest.length >= 13 + rest.readUInt32BE();) {
      const frame = rest.subarray(0, 13 + rest.readUInt32BE());
      rest = rest.subarray(frame.length);
      onFrame(frame);
    }
  });
}

/** A protobuf field that holds a small number or a short string of bytes. */
function field(number, value) {
  const varint = n => n < 128 ? [n] : [n % 128 | 128, ...varint(n >> 7)], bytes = typeof value !== 'number' && Buffer.from(value);
  return Buffer.from(bytes ? [...varint(8 * number + 2), ...varint(bytes.length), ...bytes] : [...varint(8 * number), value]);
}

const frameOf = (kind, ...fields) => {
  const frame = Buffer.concat([Buffer.alloc(13), ...fields]);
  frame.writeUInt32BE(frame.length - 13), frame.writeUInt8(kind, 4);
  return frame;
};

const ROLE_NUMBERS = { edge: 1, host: 2, store: 3, coordinator: 4 }, HELLO = 1, KEEP_ALIVE = 2;

/**
 * Greets a node as `claim`, with the certificate in `folder` if there is one, and asks for a sign of life. `isLetIn` says whether that came.
 * `versions` turns the node's own range of versions, such as [3, 3], into the one that we name.
 */
async function greet(node, folder, { id, region, roles }, { versions = same => same, usesTls = true } = {}) {
  const tcp = net.connect(node.port, '127.0.0.1').on('error', () => {}), [, oldest, newest = oldest] = /^TENURE\/(\d+)(?:-(\d+))?/.exec(await firstLine(tcp));
  const preface = `TENURE/${[...new Set(versions([Number(oldest), Number(newest)]))].join('-')}${usesTls ? '+TLS' : ''} ${id}`, kinds = [];
  await new Promise(resolve => tcp.write(`${preface}\n`, resolve));
  const stream = usesTls ? tls.connect({ socket: tcp, ...folder && keysIn(folder), rejectUnauthorized: false }).on('error', () => {}) : tcp.resume();
  onFrames(stream, frame => { kinds.push(frame[4]); if (frame[4] === KEEP_ALIVE && frame.length === 13) stream.write(frameOf(KEEP_ALIVE, field(1, 1))); });
  const info = Buffer.concat([field(1, id), field(2, region), field(3, '127.0.0.1:9'), ...roles.map(role => field(4, ROLE_NUMBERS[role]))]);
  stream.write(Buffer.concat([frameOf(HELLO, field(1, info), field(110, preface)), frameOf(KEEP_ALIVE)]));
  await until(10, () => stream.destroyed || kinds.includes(KEEP_ALIVE));
  return { isLetIn: kinds.includes(KEEP_ALIVE), heard: kinds.length, isOpen: () => !stream.destroyed, close: () => tcp.destroy(), send: (...frame) => stream.write(frameOf(...frame)),
    serial: stream.getPeerCertificate?.()?.serialNumber };
}

function guestsOf({ cluster, client, operate }) {
  const at = `${cluster.dir}/security`, [first] = cluster.nodes;

  /** Gives the folder of a new certificate. */
  async function issue({ id, region, roles }, ca = cluster.authority ?? `${at}/ca`, out = `${at}/issued-${count++}`) {
    await run('./tenure', ['cert', 'issue', '--ca', ca, '--id', id, '--region', region, '--roles', roles.join(), '--host', '127.0.0.1', '--out', out]);
    return out;
  }

  /** An edge with a certificate and three ports, which is not started yet. Others dial `advertised`. */
  async function edge(region) {
    const port = first.port + PORTS_OF_NODES + 3 * (count % MOST_GUESTS), guest = { id: `${region}-guest${count}`, region, roles: ['edge'], port, http: port + 1, advertised: port };
    guest.folder = await issue(guest);
    guest.start = (...flags) => {
      const changes = { '--id': guest.id, '--region': region, '--roles': 'edge', '--data': `${cluster.dir}/tmp/${guest.id}`, '--listen': `127.0.0.1:${port}`, '--advertise': `127.0.0.1:${guest.advertised}`,
        '--http': `127.0.0.1:${guest.http}`, '--tls-dir': guest.folder, '--https-dir': guest.folder };
      const [program, ...args] = first.child.spawnargs.map((word, i, all) => changes[all[i - 1]] ?? word), log = fs.openSync(`${cluster.dir}/${guest.id}.log`, 'a');
      guest.child = spawn(program, [...args, ...args.includes(cluster.id) ? [] : ['--cluster-id', cluster.id], ...flags], { stdio: ['ignore', log, log], env: { ...process.env, JDK_JAVA_OPTIONS: `-Xmx1g -Dtenure.heapReserveMib=0 -Djava.io.tmpdir=${cluster.dir}/tmp` } });
      process.on('exit', () => guest.child.kill('SIGKILL'));
      return until(90, async () => (await client.request(guest, 'GET', '/readyz', { timeout: 2000 })).status === 200);
    };
    guest.leave = async () => { guest.child.kill('SIGKILL'); await sleep(1000); await until(60, async () => (await operate(first, 'remove', guest.id)).code === 0); };
    return guest;
  }

  return { at, issue, edge, cert: (...args) => run('./tenure', ['cert', ...args]) };
}

module.exports = { guestsOf, greet, keysIn, firstLine, onFrames, field };
