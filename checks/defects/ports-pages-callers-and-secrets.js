#!/usr/bin/env node
// Tries each part of promise 56: an exposed port, a foreign or rebound page, a forged calling object, and a search for a configured secret.
// Should: the node refuses to start, the page neither writes nor opens a socket, the caller stays a client, and the secret is in no file or answer.
const fs = require('fs'), net = require('net'), path = require('path'), { spawnSync } = require('child_process');
const { check, defect, tmp, Cluster, THREE_NODES, jar, request, write, read, must } = require('./lib');

const SECRET = `hush${require('crypto').randomBytes(12).toString('hex')}`;

const upgrade = (node, host, origin) => new Promise(resolve => {
  const tcp = net.connect(node.http, '127.0.0.1').on('error', () => resolve('')).once('data', data => { resolve(data.toString().split(' ')[1]); tcp.destroy(); });
  tcp.write(`GET /v1/objects/counter/x HTTP/1.1\r\nHost: ${host}\r\nOrigin: ${origin}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n`
    + 'Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n');
});

check(async () => {
  fs.writeFileSync(`${tmp}/config`, `secret=${SECRET}\n`);
  const { a, b, nodes } = await Cluster.start(THREE_NODES, { apps: [await jar('Vault.java')], flags: ['--config-file', `${tmp}/config`] });

  for (const [listen, http] of [['0.0.0.0', '127.0.0.1'], ['127.0.0.1', '0.0.0.0']]) {
    const [port, httpPort] = [a.port + 20, a.port + 21];
    const { status, stderr } = spawnSync('./tenure', ['node', '--id', 'z', '--region', 'a', '--roles', 'edge', '--data', `${tmp}/z`, '--listen', `${listen}:${port}`,
      '--advertise', `127.0.0.1:${port}`, '--http', `${http}:${httpPort}`, '--seeds', `127.0.0.1:${a.port}`], { encoding: 'utf8', timeout: 30000, killSignal: 'SIGKILL' });
    if (!status || !/--(tls|https)-dir/.test(stderr)) defect(`with its ports on ${listen} and ${http}, a node gave ${status}: ${stderr.slice(-200)}`);
  }

  await must(write(a, 'counter/x/add', { by: 0 }));
  const own = `127.0.0.1:${a.http}`, rebound = `foreign.example:${a.http}`;
  if (await upgrade(a, own, `http://${own}`) !== '101') throw new Error("not even the node's own page opens a socket");
  for (const [host, origin] of [[own, 'https://foreign.example'], [own, 'null'], [own, `http://127.0.0.1:${a.http + 1}`], [rebound, `http://${rebound}`]]) {
    await request(a, 'POST', '/v1/objects/counter/x/add', { body: '{"by":1}', headers: { Host: host, Origin: origin } });
    if (await must(read(b, 'counter/x/get'))) defect(`a page of ${origin} wrote through ${host}`);
    if (await upgrade(a, host, origin) === '101') defect(`a page of ${origin} opened a socket through ${host}`);
  }

  const answers = [await write(a, 'vault/v/fail')];
  for (const name of ['Tenure-Origin', 'Tenure-Caller', 'Tenure-Calling-Object', 'Tenure-Object']) {
    const answer = await request(b, 'POST', '/v1/objects/vault/v/open?origin=vault/w', { headers: { [name]: 'vault/w' } });
    if (answer.status === 200 && answer.body !== 'a client') defect(`the header ${name} made the caller ${answer.text}`);
  }
  if (await must(write(a, 'vault/v/open')) !== 'a client') defect('a plain call had a calling object');

  for (const what of ['/metrics', '/v1/admin/status', '/v1/openapi.json', '/v1/admin/objects/vault/v/state', '/console']) answers.push(await request(a, 'GET', what));
  if (answers.some(({ text }) => text.includes(SECRET))) defect('an answer had the secret');
  await Promise.all(nodes.map(node => node.kill()));
  const holders = spawnSync('grep', ['-rlF', SECRET, tmp], { encoding: 'utf8' }).stdout.trim().split('\n').map(file => path.relative(tmp, file));
  if (holders.join() !== 'config') defect(`the secret is in ${holders}`);
  return 'exposed ports and foreign pages are refused, no caller was forged, and the secret stayed in its file';
});
