// Promise 57, with `--secure`: credentials that change under load, the limits on clients, and other versions of the protocol.
const fs = require('fs'), tls = require('tls'), { randomBytes, X509Certificate } = require('crypto');
const { now, sleep, until } = require('../util'), { uuid7 } = require('../client'), { guestsOf, greet } = require('./guests');

let count = 0;

module.exports = tools => {
  const { cluster, client, dice, say, expect, show, seconds } = tools, { at, issue, edge, cert } = guestsOf(tools);
  const caller = () => ({ id: `a-guest-caller${count++}`, region: 'a', roles: ['edge'] });
  const read = (node, token) => client.request(node, 'GET', '/v1/objects/tape/blank/all', { token });
  const everyNode = (what, test) => Promise.all(cluster.nodes.map(async node => expect(57, await until(10, () => test(node)), `after 10 s ${node.id} ${what}`)));

  /** A TLS connection to the HTTP port. `closedAt` is set when it ends, and `text` has all that came. */
  const dial = (node, localAddress) => new Promise(resolve => {
    const tcp = tls.connect({ host: '127.0.0.1', port: node.http, localAddress, rejectUnauthorized: false }, () => resolve(tcp));
    tcp.text = '';
    tcp.on('data', data => tcp.text += data).on('error', () => {}).on('close', () => { tcp.closedAt = now(); resolve(tcp); });
  });

  /** A connection that has had one answer, or has ended. */
  async function used(node, localAddress) {
    const tcp = await dial(node, localAddress);
    tcp.write('GET /healthz HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n');
    await until(5, () => tcp.text || tcp.closedAt);
    return tcp;
  }

  async function upgrade(node, token) {
    const tcp = await dial(node);
    tcp.write(`GET /v1/objects/tape/limited HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer ${token}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n`
      + `Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: ${randomBytes(16).toString('base64')}\r\n\r\n`);
    await until(20, () => tcp.text || tcp.closedAt);
    return Object.assign(tcp, { status: Number(tcp.text.split(' ')[1]) });
  }

  /** Adds a line to a file of secrets, and takes it out again. */
  async function lend(file, what, ask) {
    const before = fs.readFileSync(file, 'utf8'), line = randomBytes(32).toString('hex'), gets = status => async node => (await ask(node, line)).status === status;
    await everyNode(`took ${what} that it was never given`, gets(401));
    fs.writeFileSync(file, `${before}${line}\n`);
    await everyNode(`still refused ${what} that was added`, gets(200));
    fs.writeFileSync(file, before);
    await everyNode(`still took ${what} that was withdrawn`, gets(401));
  }

  async function renewAll(authority) {
    for (const node of cluster.nodes) await issue(node, authority, `${at}/${node.id}`);
    const visitor = caller(), folder = await issue(visitor, authority), serialOf = node => new X509Certificate(fs.readFileSync(`${at}/${node.id}/tls.crt`)).serialNumber;
    await everyNode('still showed clients its old certificate', async node => { const tcp = await dial(node), { serialNumber } = tcp.getPeerCertificate(); tcp.destroy(); return serialNumber === serialOf(node); });
    await everyNode('still showed peers its old certificate', async node => { const link = await greet(node, folder, visitor); link.close(); return link.isLetIn && link.serial === serialOf(node); });
  }

  /** The three steps of security.md. The usual judge sees whether any call or socket suffers. */
  async function replaceAuthority() {
    const old = cluster.authority ?? `${at}/ca`, next = `${at}/authority-${count++}`, visitor = caller();
    await cert('init', '--ca', next);
    const folders = { old: await issue(visitor, old), next: await issue(visitor, next) }, both = Buffer.concat([old, next].map(ca => fs.readFileSync(`${ca}/ca.crt`)));
    const trust = certificates => cluster.nodes.forEach(node => fs.writeFileSync(`${at}/${node.id}/ca.crt`, certificates));
    const letsIn = async (node, folder) => { const link = await greet(node, folder, visitor); link.close(); return link.isLetIn; };
    client.secure({ ...client, ca: both });
    fs.writeFileSync(`${at}/trusted.crt`, both);
    Object.assign(cluster, { authority: next, adminFlags: ['--ca', `${at}/trusted.crt`, ...cluster.adminFlags.slice(2)] });
    trust(both);
    await everyNode('did not trust the added authority', node => letsIn(node, folders.next));
    await renewAll(next);
    trust(fs.readFileSync(`${next}/ca.crt`));
    await everyNode('still trusted the old authority', async node => !await letsIn(node, folders.old));
  }

  async function limitsOnConnections(guest) {
    const fill = async (address, count) => { const list = []; while (list.length < count) list.push(await used(guest, address)); return list; };
    const first = await fill('127.0.0.2', 24), second = await fill('127.0.0.3', 20), served = list => list.filter(tcp => tcp.text).length;
    expect(57, served(first) === 20, `one address got ${served(first)} connections, where 20 are allowed`);
    expect(57, served(second) > 0 && served(first) + served(second) <= 30, `there were ${served(first)} and ${served(second)} connections, where 30 are allowed`);
    for (const tcp of [...first, ...second]) tcp.destroy();
    await seconds(1);
  }

  async function limitsOnTime(guest) {
    const [silent, idle, slow] = [await dial(guest), await used(guest), await dial(guest)], began = now();
    slow.write('GET /healthz HTTP/1.1\r\nHost: 127.0.0.1\r\nX-Slow: ');
    while (now() < began + 30000 && ![silent, idle, slow].every(tcp => tcp.closedAt)) { if (!slow.closedAt) slow.write('x'); await sleep(300); }
    for (const [what, tcp, limit] of [['silent', silent, 20], ['idle', idle, 20], ['slowly sending', slow, 3]]) {
      const lasted = (tcp.closedAt - began) / 1000;
      expect(57, lasted > limit - 2 && lasted < limit + 4, `a ${what} connection lasted ${lasted} s, where ${limit} s are allowed`);
    }
  }

  async function limitsOnCallers(guest) {
    const [greedy, modest] = ['greedy', 'modest'].map(sub => cluster.token({ sub })), sockets = [];
    for (const token of [greedy, greedy, greedy, greedy, modest]) sockets.push(await upgrade(guest, token));
    expect(57, sockets.map(({ status }) => status).join() === '101,101,101,429,101', `with 3 sockets for each caller, the upgrades got ${sockets.map(({ status }) => status)}`);
    for (const tcp of sockets) tcp.destroy();
    await seconds(2);
    const again = await upgrade(guest, greedy);
    expect(57, again.status === 101, `a caller whose sockets had closed got ${again.status}`);
    again.destroy();

    const began = now(), ask = token => client.request(guest, 'POST', '/v1/objects/tape/limited/append', { token, h2: true, body: { id: 'x' }, headers: { 'Idempotency-Key': uuid7() } });
    const answers = await Promise.all([...Array.from({ length: 150 }, (_, i) => sleep(10 * i).then(() => ask(greedy))), sleep(1000).then(() => ask(modest))]), other = answers.pop();
    const served = answers.filter(({ status }) => status === 200).length, allowed = 10 * (1 + (now() - began) / 1000);
    expect(57, served >= 10 && served <= allowed && answers.every(({ status }) => status === 200 || status === 429), `${served} of 150 calls were served, where ${allowed.toFixed()} are allowed`);
    expect(57, other.status === 200, `another caller got ${show(other)} meanwhile`);
  }

  return {
    async 'new-credentials'() {
      const processes = () => cluster.nodes.map(node => node.alive && node.child.pid).join(), before = processes();
      say('a secret and an admin token are added and withdrawn');
      await lend(`${at}/secret`, 'a secret', (node, secret) => read(node, cluster.token({}, secret)));
      await lend(`${at}/admin`, 'an admin token', (node, token) => client.request(node, 'GET', '/v1/admin/shards', { token }));
      say('every certificate is renewed');
      await renewAll(cluster.authority ?? `${at}/ca`);
      say('the authority is replaced');
      await replaceAuthority();
      await seconds(12);
      expect(57, processes() === before, 'a node ended while its credentials changed');
    },

    async limits() {
      const guest = await edge(dice.pick(cluster.nodes).region);
      expect(57, await guest.start('--max-connections=30', '--max-connections-per-address=20', '--max-sockets-per-caller=3', '--max-rate-per-caller=10', '--idle-timeout=20s', '--request-timeout=3s'),
        'an edge with limits did not turn ready');
      for (const part of [limitsOnConnections, limitsOnCallers, limitsOnTime]) await part(guest);
      for (const [what, headers] of [['300 headers', Object.fromEntries(Array.from({ length: 300 }, (_, i) => [`x-${i}`, 'x']))], ['40 KiB of headers', { 'x-long': 'x'.repeat(40 << 10) }]]) {
        const { status } = await client.request(guest, 'GET', '/healthz', { headers });
        expect(57, status !== 200, `a request with ${what} was served`);
      }
      await guest.leave();
    },

    /** The peer has a good certificate. Only the range in its first line differs. */
    async 'other-versions'() {
      const visitor = caller(), folder = await issue(visitor);
      for (const node of cluster.nodes) {
        for (const [what, overlaps, versions] of [['the same', true, same => same], ['also older', true, ([oldest]) => [oldest - 1, oldest]], ['also newer', true, ([, newest]) => [newest, newest + 1]],
          ['only older', false, ([oldest]) => [oldest - 2, oldest - 1]], ['only newer', false, ([, newest]) => [newest + 1, newest + 2]]]) {
          const link = await greet(node, folder, visitor, { versions });
          expect(57, overlaps ? link.isLetIn : !link.heard && !link.isOpen(), `${node.id} sent ${link.heard} frames to a peer that speaks ${what} versions`);
          link.close();
        }
        expect(57, /speaks protocol version \S+ and this build speaks/.test(fs.readFileSync(`${node.data}.log`, 'utf8')), `${node.id} did not log both ranges`);
      }
    },
  };
};
