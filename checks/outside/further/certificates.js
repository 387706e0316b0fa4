// Promise 55, with `--secure`: impostors, a revoked certificate, and a relay that reads and changes what it carries.
const fs = require('fs'), net = require('net'), tls = require('tls'), { randomBytes } = require('crypto');
const { sleep, until } = require('../util'), { guestsOf, greet, keysIn, firstLine, onFrames, field } = require('./guests');

const RELAYED = 130, BATCH = 24, RAFT = 3, DISMISSAL = 4;
let count = 0;

/**
 * Listens at the address that `callee` advertises. Connections from `partner` are decrypted with both nodes' keys, so that `onFrame` sees, and may
 * change, exactly what those two see. Any other caller is passed on if the callee `isOpenToAll`, and otherwise turned away.
 */
function tap(callee, partner, isOpenToAll, onFrame) {
  return net.createServer({ noDelay: true }, async near => {
    const line = await firstLine(near.on('error', () => {})), isPartner = line?.endsWith(` ${partner.id}`);
    if (!line || !isPartner && !isOpenToAll) return near.destroy();
    const far = net.connect({ host: '127.0.0.1', port: callee.port, noDelay: true }).on('error', () => {}).on('close', () => near.destroy());
    near.on('close', () => far.destroy());
    far.write(`${line}\n`);
    if (!isPartner) return near.pipe(far).pipe(near);
    const answer = await firstLine(far);
    if (!answer) return;
    await new Promise(resolve => near.write(`${answer}\n`, resolve));
    const ends = [new tls.TLSSocket(near, { isServer: true, ...keysIn(callee.folder) }), tls.connect({ socket: far, ...keysIn(partner.folder), rejectUnauthorized: false })];
    for (const [from, to] of [ends, [...ends].reverse()]) onFrames(from.on('error', () => {}).on('close', () => to.destroy()), frame => { onFrame(frame); to.write(frame); });
  }).listen(callee.advertised = callee.port + 2, '127.0.0.1').unref();
}

module.exports = tools => {
  const { cluster, client, load, dice, say, expect, attempt, call, show, seconds } = tools, { at, issue, edge, cert } = guestsOf(tools);
  const refusedMessages = async node => Number(/^tenure_net_refused_messages_total\S* (\S+)/m.exec((await client.request(node, 'GET', '/metrics', { token: client.adminToken })).body)?.[1]);

  return {
    /** Each node is greeted by an honest edge, which shows that the check speaks the protocol, and then by all kinds of liars. */
    async impostors() {
      const honest = { id: `a-caller${count++}`, region: 'a', roles: ['edge'] }, folder = await issue(honest);
      await cert('init', '--ca', `${at}/${honest.id}-ca`);
      const foreign = await issue(honest, `${at}/${honest.id}-ca`);
      for (const node of cluster.nodes) {
        const peer = cluster.nodes.find(other => other !== node), welcome = await greet(node, folder, honest), before = await refusedMessages(node);
        expect(55, welcome.isLetIn, `${node.id} turned an honest edge away`);
        for (const kind of [BATCH, RAFT, DISMISSAL]) welcome.send(kind);
        expect(55, await until(10, async () => await refusedMessages(node) >= before + 3), `${node.id} did not refuse an edge's batch, Raft message and dismissal`);
        welcome.close();
        for (const [lie, ...greeting] of [
          ['another id', folder, { ...honest, id: 'a-other' }], ["a member's id", folder, { ...honest, id: peer.id, region: peer.region }], ['another region', folder, { ...honest, region: 'b' }],
          ...['host', 'store', 'coordinator'].flatMap(role => [[`the role ${role}`, folder, { ...honest, roles: [role] }], [`the further role ${role}`, folder, { ...honest, roles: ['edge', role] }]]),
          ["another authority's certificate", foreign, honest], ['no certificate', undefined, honest], ['no TLS', undefined, honest, { usesTls: false }]]) {
          const liar = await greet(node, ...greeting);
          expect(55, !liar.heard && !liar.isOpen(), `${node.id} sent ${liar.heard} frames to a peer with ${lie}, and ${liar.isOpen() ? 'kept' : 'closed'} its connection`);
          liar.close();
        }
      }
    },

    /** An edge that is serving loses its certificate. One node restarts afterwards. */
    async revoked() {
      const guest = await edge(dice.pick(cluster.nodes).region), name = `tape/revoked-${count++}`, append = id => attempt(guest, `${name}/append`, { id });
      const idle = { id: `a-caller${count++}`, region: 'a', roles: ['edge'] }, folder = await issue(idle);
      expect(55, await guest.start() && await until(30, async () => (await append('before')).status === 200), `${guest.id} did not serve with a good certificate`);
      const links = await Promise.all(cluster.nodes.map(node => greet(node, folder, idle))), authority = cluster.authority ?? `${at}/ca`;
      expect(55, links.every(link => link.isOpen()), 'a good certificate was turned away');
      for (const revoked of [guest.folder, folder]) await cert('revoke', '--ca', authority, `${revoked}/tls.crt`);
      say(`the certificate of ${guest.id} is revoked`);
      for (const node of cluster.nodes) fs.copyFileSync(`${authority}/ca.crl`, `${at}/${node.id}/ca.crl`);
      await seconds(5);
      expect(55, !links.some(link => link.isOpen()), 'a link was still open 5 s after its certificate was revoked');
      const restarting = tools.usual.kill(), answers = await Promise.all(Array.from({ length: 20 }, (_, i) => sleep(1000 * i).then(() => append('after'))));
      await restarting;
      const { body } = await call(`${name}/all`);
      expect(55, !answers.some(({ status }) => status === 200) && !body.includes('after'), `a revoked edge still wrote: ${show(body)}`);
      for (const node of cluster.nodes) expect(55, !(await greet(node, folder, idle)).heard, `${node.id} let a revoked certificate in`);
      await guest.leave();
    },

    /** One edge reaches the cluster only through another. The check reads all that this relay gets, and later flips bits in it. */
    async 'curious-relay'() {
      const { region } = dice.pick(cluster.nodes), relay = await edge(region), hermit = await edge(region), secret = randomBytes(12).toString('hex'), name = `tape/relayed-${count++}`;
      const seen = { bytes: 0, secrets: 0, names: 0, flips: 0 }, answers = new Map();
      let flips = false;
      const onFrame = frame => {
        seen.names += frame.includes(field(1, hermit.id)); // in a hello, which shows that the tap does decrypt
        seen.secrets += frame.includes(secret);
        if (frame[4] !== RELAYED) return;
        seen.bytes += frame.length;
        if (flips && frame.length > 1000 && load.dice.chance(0.3)) { frame[200 + load.dice.below(700)] ^= 1; seen.flips++; }
      };
      const taps = [tap(relay, hermit, true, onFrame), tap(hermit, relay, false, onFrame)];
      await relay.start();
      await hermit.start();
      say(`${hermit.id} reaches only ${relay.id}`);
      cluster.cut([hermit], cluster.nodes, { how: 'reset' });
      await seconds(5);
      const append = async i => { const id = `${i}-${secret.repeat(80)}`; answers.set(id, await attempt(hermit, `${name}/append`, { id })); };
      for (let i = 0; i < 30; i++) await append(i);
      flips = true;
      await Promise.all(Array.from({ length: 30 }, (_, i) => sleep(1000 * i).then(() => append(30 + i))));
      cluster.heal();
      const { body: tape } = await call(`${name}/all`), served = [...answers].filter(([, { status }]) => status === 200);
      say(`${served.length} of ${answers.size} calls were served; the relay saw ${show(seen)}`);
      expect(55, seen.names && seen.flips && served.length >= 20 && seen.bytes > served.length * 80 * secret.length, `the relay was not put to the test: ${show(seen)}`);
      expect(55, !seen.secrets, `the relay could read the arguments in ${seen.secrets} frames`);
      expect(55, tape.every(id => answers.has(id)) && new Set(tape).size === tape.length, 'a call that the relay had changed was applied');
      for (const [id, { body }] of served) expect(55, tape[body - 1] === id, `call ${parseInt(id)} was answered with ${show(body)} through the relay`);
      await Promise.all([relay.leave(), hermit.leave()]);
      for (const server of taps) server.close();
    },
  };
};
