// Happens: objects are erased while an effect runs, a raw socket is open, and one has refused messages from 4,200 others. The hooks of the first two save texts later, and 0.4.0 left the reasons beyond 4,096 senders.
// Should: one `erase` leaves none of those texts, and exits with 0.
const path = require('path');
const { check, defect, sleep, together, until, Cluster, THREE_NODES, jar, write, must } = require('../lib');
const { openSocket } = require('../field/lib');
const { search, listed } = require('../lib/search');
const { QUICK, operate } = require('./lib/operate');

const SENDERS = 4200, CLIENTS = 30;

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: QUICK, heap: '512m', apps: [await jar(path.join(__dirname, 'types/Ward.java'))] }), { a } = cluster;
  const left = () => search(/SECRET-\w+\./g, cluster.nodes.map(it => it.data));
  await together(CLIENTS, async first => { for (let i = first; i < SENDERS; i += CLIENTS) await must(write(a, `ward/sender-${i}/apply`, { to: 'full' })); });
  await sleep(10000);
  const socket = await openSocket(a, '/v1/raw/ward/live');
  socket.send(1, 'SECRET-text.');
  await until(30, () => socket.texts.includes('saved'), 'the texts');
  await must(write(a, 'ward/busy/lookUp', { text: 'SECRET-result.' }));

  const erase = await operate(a, ['erase', 'ward/full', 'ward/live', 'ward/busy']);
  if (erase.status !== 0 || left().size) defect(`erase exited with ${erase.status}, and left ${listed(left())}: ${erase.output}`);
  return 'nothing is left';
});
