// S3Proxy, which `./tenure test` fetches, behind an HTTP proxy that can fail.
const { spawn, spawnSync } = require('child_process'), { once } = require('events'), fs = require('fs'), http = require('http'), net = require('net');
const { tmp, children, until, request } = require('../../lib');

const JAR = 'testing/system-tests/target/tools/s3proxy.jar';
const listen = async server => (await once(server.listen(0, '127.0.0.1'), 'listening'), server.address().port);

/** Starts a store with the bucket `backups`, gives its port, and puts its credentials into the environment. */
async function startStore() {
  if (!fs.existsSync(JAR)) throw new Error(`there is no ${JAR}; build testing/system-tests`);
  const probe = net.createServer(), port = await listen(probe);
  probe.close();
  fs.mkdirSync(`${tmp}/buckets/backups`, { recursive: true });
  fs.writeFileSync(`${tmp}/s3proxy.conf`, [`s3proxy.endpoint=http://127.0.0.1:${port}`, 's3proxy.authorization=aws-v4', 's3proxy.identity=tenure',
    's3proxy.credential=a-secret-for-tests', 'jclouds.provider=filesystem', `jclouds.filesystem.basedir=${tmp}/buckets`].join('\n'));
  const { stderr } = spawnSync('./tenure', ['node', '--help'], { encoding: 'utf8', env: { ...process.env, JDK_JAVA_OPTIONS: '-XshowSettings:properties' } });
  children.push(spawn(`${/java\.home = (.*)/.exec(stderr)[1]}/bin/java`, ['-Xmx512m', '-XX:TieredStopAtLevel=1', '-jar', JAR, '--properties', `${tmp}/s3proxy.conf`], { stdio: 'ignore' }));
  await until(60, async () => (await request({ http: port }, 'GET', '/')).status, 'the S3 store');
  Object.assign(process.env, { AWS_ACCESS_KEY_ID: 'tenure', AWS_SECRET_ACCESS_KEY: 'a-secret-for-tests', AWS_EC2_METADATA_DISABLED: 'true' });
  return port;
}

/** Gives a proxy's URL. `handle(request, response, ask)` answers each request, and `ask()` gives the store's `{status, headers, body}`. */
async function startProxy(port, handle) {
  const ask = incoming => new Promise((resolve, reject) => {
    const outgoing = http.request({ host: '127.0.0.1', port, method: incoming.method, path: incoming.url, headers: incoming.headers, agent: false },
      answer => answer.toArray().then(parts => resolve({ status: answer.statusCode, headers: answer.headers, body: Buffer.concat(parts) }), reject));
    incoming.on('error', error => outgoing.destroy(error)).pipe(outgoing.on('error', reject));
  });
  const serve = (incoming, response) => handle(incoming, response, () => {
    if (incoming.headers.expect) response.writeContinue();
    return ask(incoming);
  }).catch(() => incoming.socket.destroy());
  return `http://127.0.0.1:${await listen(http.createServer({ requestTimeout: 0 }, serve).on('checkContinue', serve))}`;
}

/** Passes an answer on. With `bytes`, the connection closes after so much of the body. */
function reply(response, { status, headers: given = {}, body }, bytes) {
  const headers = Object.fromEntries(Object.entries(given).filter(([name]) => !['transfer-encoding', 'connection'].includes(name)));
  response.writeHead(status, { ...headers, 'content-length': body.length });
  if (bytes === undefined) return void response.end(body);
  response.flushHeaders();
  response.socket.end(body.subarray(0, bytes));
}

const failure = (status, code) => ({ status, headers: { 'content-type': 'application/xml' },
  body: Buffer.from(`<?xml version="1.0" encoding="UTF-8"?><Error><Code>${code}</Code><Message>${code}</Message></Error>`) });

module.exports = { startStore, startProxy, reply, failure };
