// Promises 9, 11 and 50: hostile clients attack one edge. It must live, and the usual clients must be served within the usual 10 s.
const { fork } = require('child_process'), { once } = require('events'), path = require('path');

const ATTACKS = ['send-ahead', 'unread-http2', 'empty-frames', 'long-urls', 'resume-and-hang-up', 'endless-headers', 'link-garbage'];

module.exports = ({ cluster, client, dice, say, expect }) => Object.fromEntries(ATTACKS.map(attack => [attack, async () => {
  if (cluster.options.secure) throw new Error('the attacker speaks no TLS');
  const { id, http, port, child } = dice.pick(cluster.edges);
  client.record('flood', { on: true });
  const attacker = fork(path.join(__dirname, 'attacker.js'), [attack, http, port]).on('message', count => say(`${attack}: ${count} connections to ${id}`));
  const [code] = await once(attacker, 'exit');
  client.record('flood', { on: false });
  if (code !== 0) throw new Error(`the attacker ended with ${code}`);
  expect(50, child.exitCode === null && !child.signalCode, `${id} ended under ${attack}`);
}]));
