// Happens: `deploy --rollback` loses its edge as it sends its last request, and exits with 1. The repeat that the documents advise goes back a second version.
// Should: docs/deploying.md: "The repeat of an interrupted --rollback finishes that one, and goes back no further." (With --control the edge is lost one step earlier.)
const http = require('http');
const { check, defect, control, together, say, Cluster, THREE_NODES, QUICK, jarOf, read, write, must, command, succeed, urlOf } = require('./lib');

check(async () => {
  const jars = await together(3, i => jarOf('Versioned.java', text => text.replace('VERSION = 1', `VERSION = ${i + 1}`)));
  const { a, b } = await Cluster.start(THREE_NODES, { apps: [jars[0]], flags: [...QUICK, '--accept-unsigned-deploys'] });
  const version = async () => +(await must(read(a, 'versioned/x/secret')))[0];
  await must(write(a, 'versioned/x/touch'));
  for (const jar of jars.slice(1)) await succeed(command('deploy', jar, '--url', urlOf(a)));

  // The way to the edge breaks for good before one answer has come back.
  const proxy = http.createServer((request, response) => request.pipe(http.request(
    { port: a.http, host: '127.0.0.1', method: request.method, path: request.url, headers: { ...request.headers, host: `127.0.0.1:${a.http}` } }, answer => {
      if (!request.url.endsWith(control ? '/settle' : '/confirm')) return answer.pipe(response.writeHead(answer.statusCode, answer.headers));
      proxy.close().closeAllConnections();
    })));
  await new Promise(resolve => proxy.listen(0, '127.0.0.1', resolve));
  const first = command('deploy', '--rollback', '--timeout', '15s', '--url', `http://127.0.0.1:${proxy.address().port}`);
  say(`the rollback from version 3 exited with ${await first.ended}: ${first.lastLine}`);
  if (await first.ended !== 0) say(`its repeat said: ${(await succeed(command('deploy', '--rollback', '--url', urlOf(b)))).lastLine}`);
  if (await version() !== 2) defect(`one rollback from version 3 and its repeat led to version ${await version()}`);
  return 'version 2 runs';
});
