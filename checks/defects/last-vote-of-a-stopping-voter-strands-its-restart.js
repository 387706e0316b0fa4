// Happens: c is lost, and a and b go on as two voters. Their link stalls while b stops, and recovers in b's last 0.3 s. b's own vote then elects a among three, and the restarted b waits for c for good.
// Should: either of two voters may restart while the third is away. With --control the link recovers only after b has ended.
const fs = require('fs');
const { check, defect, control, say, sleep, until, Cluster, write, must, show, request } = require('./lib');
const { outvoted } = require('./lib/voters');

/** The relays run in this process, so they pass nothing on meanwhile. */
function stallLinks(millis, isOver = () => false) {
  const cell = new Int32Array(new SharedArrayBuffer(4));
  for (const end = Date.now() + millis; Date.now() < end && !isOver();) Atomics.wait(cell, 0, 0, 2);
}

check(async () => {
  const layout = { a: 'edge,host,store,coordinator', b: 'store,coordinator', c: 'store,coordinator' };
  const cluster = await Cluster.start(layout, { relayed: true, heap: '384m', flags: ['--partitions', '3', '--shrink-after', '5s'] });
  const { a, b, c } = cluster, logOf = node => fs.readFileSync(`${node.data}.log`, 'utf8');
  await must(write(a, 'counter/x/add', { by: 1 }));
  await c.kill();
  await outvoted(c, a, 40);

  for (let round = 1; round <= 6; round++) {
    await sleep(3000);
    const before = logOf(b).length;
    stallLinks(6000);
    const stopped = b.kill('SIGTERM');
    // The stop takes about 1.15 s until its farewell, and the links need about 0.25 s to come back.
    stallLinks(control ? 12000 : 850 + 50 * (round % 3), () => logOf(b).slice(before).includes('Stopped'));
    await stopped;
    await sleep(2000);
    say(`b has stopped with status ${b.child.exitCode}, and starts again`);
    b.start();
    if (!await until(40, async () => (await request(b, 'GET', '/readyz')).status === 200)) {
      say(logOf(a).split('\n').filter(line => /stands among|leads term/.test(line)).slice(-8).join('\n'));
      const answer = await write(a, 'counter/x/add', { by: 1 }, { seconds: 10 });
      defect(`40 s after its restart b says: ${(await request(b, 'GET', '/readyz')).text.slice(0, 400)} A write gets ${show(answer)}`);
    }
    await must(write(a, 'counter/x/add', { by: 1 }));
  }
  return 'b came back every time';
});
