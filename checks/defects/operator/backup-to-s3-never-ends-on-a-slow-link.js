// Happens: `backup` reaches S3 through a nearby proxy, whose sound link onwards carries 8 Mbit/s. It sends a dozen files of 4 MiB at once, so each takes a minute.
// The buffers take a whole file at once, and its answer is then due within 30 s. So the uploads time out again and again, though none ever stands still.
// Should: only an upload that "stands still for 35 s" is repeated (docs/backup.md), and 60 MB take a minute. (Control: the link carries 40 Mbit/s.)
const net = require('net'), { once } = require('events');
const { check, defect, control, say, sleep, write, must, Cluster, THREE_NODES, QUICK, command, jarOf, urlOf } = require('./lib');
const { startStore } = require('./lib/s3');

const OBJECTS = 60, BYTES_PER_MS = control ? 5000 : 1000, PATIENCE_S = 480;
let carried = 0, busyUntil = 0, longestGapMs = 0;

/** All connections take turns at the link. What a client has sent is still delivered after it has hung up. */
async function carry(client, store) {
  for await (const data of client) {
    const now = performance.now();
    busyUntil = Math.max(busyUntil, now - 20) + data.length / BYTES_PER_MS;
    await sleep(busyUntil - now);
    longestGapMs = Math.max(longestGapMs, performance.now() - now);
    carried += data.length;
    store.write(data);
  }
}

check(async () => {
  const port = await startStore(), proxy = net.createServer(client => {
    const store = net.connect(port, '127.0.0.1').on('error', () => client.destroy());
    store.pipe(client.on('error', () => {}));
    carry(client, store).then(() => store.end(), () => store.destroy());
  });
  await once(proxy.listen(0, '127.0.0.1'), 'listening');
  const { a, nodes } = await Cluster.start(THREE_NODES, { flags: QUICK, apps: [await jarOf('Noise.java')] });
  for (let seed = 0; seed < OBJECTS; seed++) await must(write(nodes[seed % 3], `noise/n${seed}/fill`, { seed, size: 1e6 }));

  const began = Date.now(), backup = command('backup', 's3://backups/monday', '--s3-endpoint', `http://127.0.0.1:${proxy.address().port}`, '--url', urlOf(a));
  const status = await Promise.race([backup.ended, sleep(PATIENCE_S * 1000).then(() => 'none')]);
  say(backup.output.trim());
  const summary = `exit status ${status} after ${Math.round((Date.now() - began) / 1000)} s. The link carried ${Math.round(carried / 1e6)} MB for ${OBJECTS} MB of data,`
    + ` and no upload paused for over ${Math.ceil(longestGapMs)} ms`;
  if (status !== 0) defect(summary);
  return summary;
}, PATIENCE_S + 200);
