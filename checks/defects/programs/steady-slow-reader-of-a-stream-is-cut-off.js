// Happens: a client reads an effect's stream of 20 MiB without a pause, at the 16 KB/s of an MP3 that is played. After about 70 s the edge takes it for stalled, and breaks the stream.
// Should: a slow client slows the effect, and only one that takes nothing for a minute is cut off. (With --control it reads 160 KB/s.)
const { check, defect, control, until, Cluster, THREE_NODES, SMALL, must, read, newKey, jar } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar('Radio.java')], ...SMALL }), rate = +process.env.RATE || (control ? 160000 : 16000);
  const tcp = require('net').connect(a.http, '127.0.0.1').on('error', () => {}).on('readable', () => {}), began = Date.now();
  tcp.write(`POST /v1/http/radio/one/?20480 HTTP/1.1\r\nHost: 127.0.0.1\r\nIdempotency-Key: ${newKey()}\r\nContent-Length: 0\r\n\r\n`);
  let taken = 0, lastTaken = Date.now(), longestPause = 0;
  setInterval(() => {
    const bytes = tcp.read(Math.min(rate / 10, tcp.readableLength));
    if (bytes) [taken, longestPause, lastTaken] = [taken + bytes.length, Math.max(longestPause, Date.now() - lastTaken), Date.now()];
  }, 100);
  const ending = await until(100, async () => { const status = await must(read(a, 'radio/one/status')); return status !== 'playing' && status; });
  const how = `after ${(Date.now() - began) / 1000 | 0} s, in which it took ${taken} bytes and never paused for over ${longestPause} ms`;
  if (taken < 20 * rate) throw new Error(`the stream did not flow: ${how}`);
  if (ending === 'the client has gone') defect(`the client was cut off ${how}`);
  return `the client was still served ${how}`;
});
