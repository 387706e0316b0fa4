// Happens: a leader puts a claim off for another host that insisted, and answers the resent batch early as an heir's. The host runs the object without a lease.
// Should: each epoch of an object has one owner (promise 5), and no host is ever fenced.
const fs = require('fs'), http = require('http');
const { check, defect, control, sleep, say } = require('./lib');
const { RTT, startCluster, faultyDisk, writeAll, Line, names } = require('./lib/outage');

const EVERY_ROLE = 'edge,host,store,coordinator', SYNC_MS = Number(process.env.SYNC_MS ?? 1600), SHARED = 250, OTHERS = 250;

/** These have one hash code, and so lie in one share. That only spares the check some thousands of objects. */
const nameOf = i => `counter/n${names(9, bit => i >> bit & 1 ? 'Aa' : 'BB').join('')}`;

check(async () => {
  const disks = { b: faultyDisk('b'), c: faultyDisk('c') };
  const cluster = await startCluster({ a: 'edge,store,coordinator', a1: 'host', b: EVERY_ROLE, c: EVERY_ROLE },
    { tree: process.env.TREE ?? '.', relayed: true, flags: ['--partitions', '3', '--no-detours', ...RTT] }, node => disks[node.id]);
  const { a, a1, b, c } = cluster, owners = new Map(), agent = new http.Agent({ keepAlive: true });
  const logged = (node, what) => fs.readFileSync(`${node.data}.log`, 'utf8').split('\n').filter(line => what.test(line));
  let stall;
  const note = (i, owner, epoch) => {
    // Once b is an heir, its disk stalls for a moment more. Its host then sends its batches again.
    if (owner === 'b' && !stall) {
      disks.b.set({ syncMs: SYNC_MS + 1500 });
      stall = sleep(2000).then(() => disks.b.set({ syncMs: SYNC_MS }));
    }
    const key = `${nameOf(i)} at epoch ${epoch}`;
    owners.set(key, (owners.get(key) ?? new Set()).add(owner));
  };
  const read = (edge, i) => new Promise(resolve => http.get({ host: '127.0.0.1', port: edge.http, path: `/v1/objects/${nameOf(i)}/get`, agent }, answer => {
    if (answer.statusCode === 200) note(i, answer.headers['tenure-owner'], answer.headers['tenure-epoch']);
    answer.resume().on('end', resolve);
  }).on('error', resolve));
  const write = async (edge, i) => {
    const { head } = await new Line(edge).insist(`${nameOf(i)}/add`, '{"by":1}');
    note(i, /tenure-owner: (\S+)/i.exec(head)[1], /tenure-epoch: (\S+)/i.exec(head)[1]);
  };
  const keepReading = async (edge, i, afterMs) => { for (await sleep(afterMs); ; await sleep(500)) await read(edge, i); };

  await sleep(5000);
  await writeAll(a, SHARED + OTHERS + 1, 20, i => `${nameOf(i)}/add`);
  say(`syncs on b and c take ${SYNC_MS} ms`);
  for (const disk of Object.values(disks)) disk.set({ syncMs: SYNC_MS });
  keepReading(c, 0, 0);
  await sleep(16000);
  await Promise.all(names(SHARED + OTHERS + 1, i => read(b, i).then(() => read(c, i))));

  say(control ? 'the owner is about to crash' : 'c is cut from the owner and from b, so its edge has its own host insist');
  if (!control) cluster.cut(c, [b]);
  cluster.cut(a1, [b, c]);
  keepReading(b, SHARED + OTHERS, 0);
  await sleep(5500);
  say('the owner crashes');
  await a1.kill();
  for (let i = 1; i < SHARED; i++) keepReading(c, i, 3500 + 10 * (i * 101 % SHARED));
  await sleep(7000);
  say('c pauses for 7 s, and the first calls come through b');
  c.child.kill('SIGSTOP');
  sleep(7000).then(() => c.child.kill('SIGCONT'));
  for (let i = 0; i < SHARED; i++, await sleep(15)) {
    read(b, SHARED + i);
    if (i % 4) read(b, i); else write(b, i);
  }
  await sleep(9000);
  for (const disk of Object.values(disks)) disk.set();
  await sleep(12000);

  for (const node of [a1, b, c]) for (const line of logged(node, /dropping/)) say(`${node.id}: ${line}`);
  const twice = [...owners].filter(([, hosts]) => hosts.size > 1), fenced = [b, c].filter(node => logged(node, /says FENCED/).length);
  if (twice.length) defect(`${twice.length} objects were answered by two hosts under one epoch, such as ${twice[0][0]} by ${[...twice[0][1]].join(' and ')}`);
  if (fenced.length) defect(`${fenced[0].id} ran a turn without the lease, was fenced, and dropped all of its objects`);
  return `${owners.size} epochs had one owner each`;
});
