// A backup holds twelve results of 14 MB under their keys, and is restored over a link of 50 Mbit/s. The command uploads eight at once, and the node keeps dropping them.
// The restore should end, in about the 30 s that the link needs. With --control the same bytes are in results of 4 MB.
const { check, defect, control, tmp, say, sleep, until, Cluster, THREE_NODES, jar, request, write, must } = require('./lib');
const { command, urlOf } = require('./lib/backups');
const net = require('net'), path = require('path'), { once } = require('events');

const BYTES_PER_SECOND = 6.25e6, [RESULTS, RESULT_BYTES] = control ? [42, 4e6] : [12, 14e6];

/** A proxy whose connections take turns at the bandwidth towards the node. */
async function slowLinkTo(node) {
  const link = { bytes: 0 };
  let busyUntil = 0;
  const server = net.createServer({ noDelay: true }, async caller => {
    const callee = net.connect({ host: '127.0.0.1', port: node.http, noDelay: true }).on('error', () => {});
    callee.pipe(caller.on('error', () => {}));
    try {
      for await (const data of caller) {
        const now = performance.now();
        busyUntil = Math.max(busyUntil, now - 20) + data.length / BYTES_PER_SECOND * 1000;
        if (busyUntil > now) await sleep(busyUntil - now);
        link.bytes += data.length;
        callee.write(data);
      }
    } catch { /* the command has ended */ }
    callee.end();
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return Object.assign(link, { url: `http://127.0.0.1:${server.address().port}` });
}

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { apps: [await jar('Report.java')], heap: '2g', flags: ['--partitions', '1'] }), { a } = cluster;
  for (let i = 0; i < RESULTS; i++) await must(write(a, `report/r${i}/issue`, { bytes: RESULT_BYTES }));
  const place = path.join(tmp, 'backup'), backup = command('backup', place, '--url', urlOf(a));
  if (await backup.ended !== 0) throw new Error(backup.lastLine);

  for (const node of cluster.nodes) await node.kill().then(() => node.wipe());
  for (const node of cluster.nodes) node.start({ flags: [...cluster.flags, '--await-restore'] });
  await until(90, async () => /restore/.test((await request(a, 'GET', '/readyz', { timeout: 2000 })).text), 'the new cluster');

  const link = await slowLinkTo(a), restore = command('restore', place, '--replace', '--url', link.url), exit = await restore.ended;
  say(`restore exited with ${exit}, after sending ${Math.round(link.bytes / 1e6)} MB of ${RESULTS * RESULT_BYTES / 1e6}: ${restore.lastLine}`);
  if (exit !== 0) defect(`a sound backup was not restored to a sound cluster: ${restore.lastLine}`);
  return 'the backup was restored';
});
