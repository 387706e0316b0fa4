// With no fault, a backup of large keyed results fails if the link to --url is slower than --rate: the node closes the command's connections.
// It should take longer and succeed. --control has the same bytes in results of 1 MB.
const { defect, control, Cluster, THREE_NODES, QUICK, jarOf, write, must, together, sleep, say, tmp, command, check } = require('./lib');
const net = require('net');
const { RESULT_MB = control ? 1 : 8, SHARD_MB = 288, LINK_MIBS = 8, RATE = 32 } = process.env;

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { apps: [await jarOf('Report.java')], flags: QUICK }), { a } = cluster; // heaps of 1 GiB, as on the runbook's machines
  await together(3, async k => {
    for (let i = 0; i < SHARD_MB / RESULT_MB; i++) await must(write(cluster.nodes[k], `report/${k}-${i}/export`, { bytes: RESULT_MB * 1e6 }));
  });

  // The connections share the link's bandwidth. It closes one only after an end has.
  let busyUntil = 0, bytes = 0, closedByNode = 0;
  net.createServer(async near => {
    const far = net.connect(a.http, '127.0.0.1');
    near.on('error', () => {}).on('close', () => far.destroy()).pipe(far);
    try {
      for await (const data of far) {
        near.write(data);
        bytes += data.length;
        const now = performance.now();
        busyUntil = Math.max(busyUntil, now - 20) + data.length / (LINK_MIBS * 1048.576);
        if (busyUntil > now + 5) await sleep(busyUntil - now);
      }
    } catch { /* The node has reset the connection. */ }
    if (!near.destroyed && !near.readableEnded) closedByNode++;
    near.end();
  }).listen(a.port + 2, '127.0.0.1');

  say('the backup begins');
  const backup = command('backup', `${tmp}/backup`, '--url', `http://127.0.0.1:${a.port + 2}`, '--rate', RATE);
  setInterval(() => say(`${bytes >> 20} MiB have crossed, and the node has closed ${closedByNode} connections`), 20000);
  if (await backup.ended !== 0) defect(`after ${bytes >> 20} MiB, and ${closedByNode} closed connections: ${backup.lastLine}`);
  return `${backup.lastLine} ${bytes >> 20} MiB have crossed, and the node has closed ${closedByNode} connections`;
});
