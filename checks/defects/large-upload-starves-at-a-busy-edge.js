// Happens: an edge decrypts 64 records of a connection in a turn, however small they are. While a stranger with no token pipelines cheap requests on many connections, an honest upload in records of ordinary size needs a dozen turns or more.
// Should: an honest call is answered within 10 s. (Control: no stranger.)
// TREE= runs another checkout. RECORDS= lists the sizes of the honest client's records.
const { spawn, execFileSync } = require('child_process'), fs = require('fs'), tls = require('tls'), https = require('https');

const { TREE = '.', CONNECTIONS = 2500, RECORDS = '16384,4096,1400', FLOODED_PORT } = process.env;

function flood(port) {
  const requests = Buffer.from('GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n'.repeat(200));
  const sockets = [], secureContext = tls.createSecureContext();
  let opened = 0;
  const open = () => {
    const socket = tls.connect({ port, host: '127.0.0.1', secureContext, rejectUnauthorized: false }, () => {
      sockets.push(socket);
      if (opened++ < CONNECTIONS - 20) open();
      if (sockets.length < CONNECTIONS) return;
      for (const each of sockets) {
        let owed = 0;
        const top = () => { for (; owed < 100; owed += 200) each.write(requests); };
        each.on('data', bytes => { owed -= bytes.toString('latin1').split('HTTP/1.1').length - 1; top(); }).on('close', () => process.send('closed'));
        top();
      }
      process.send('flooding');
    }).on('error', () => {});
  };
  for (let i = 0; i < 20; i++) open();
}

async function main() {
  const { defect, control, children, sleep, say, until, together, tmp, Cluster, THREE_NODES } = require('./lib');
  fs.mkdirSync(`${tmp}/https`);
  execFileSync('openssl', ['req', '-x509', '-newkey', 'ec', '-pkeyopt', 'ec_paramgen_curve:P-256', '-nodes', '-subj', '/CN=localhost', '-keyout', `${tmp}/https/tls.key`, '-out', `${tmp}/https/tls.crt`], { stdio: 'ignore' });
  const cluster = await Cluster.start({}, { tree: TREE });
  for (const [id, roles] of Object.entries(THREE_NODES)) cluster.add(id, roles);
  cluster.a.ownFlags = ['--https-dir', `${tmp}/https`];
  for (const node of cluster.nodes) node.start();
  await cluster.b.ready();
  const clients = [0, ...RECORDS.split(',').map(Number)].map(record => ({ record, times: [], agent: new https.Agent({ keepAlive: true, rejectUnauthorized: false }) }));
  const add = ({ record, agent }) => new Promise(resolve => {
    const outgoing = https.request({ host: '127.0.0.1', port: cluster.a.http, method: 'POST', path: `/v1/objects/counter/c${record}/add`, agent, timeout: 60000 }, answer => answer.resume().on('end', () => resolve(answer.statusCode)));
    outgoing.on('socket', socket => record && socket.setMaxSendFragment(record)).on('timeout', () => outgoing.destroy()).on('error', error => resolve(error.code));
    outgoing.end(`{"by":1${' '.repeat(record && 1e6)}}`);
  });
  for (const client of clients) for (let i = 0; i < 20; i++) await until(40, async () => await add(client) === 200, 'a first write');
  let closed = 0;
  if (!control) {
    const stranger = spawn(process.execPath, [__filename], { env: { ...process.env, FLOODED_PORT: cluster.a.http }, stdio: ['ignore', 'inherit', 'inherit', 'ipc'] });
    children.push(stranger);
    await new Promise(resolve => stranger.on('message', what => what === 'flooding' ? resolve() : closed++));
    await sleep(4000);
  }
  const end = Date.now() + 25000;
  await together(clients.length, async i => {
    for (; Date.now() < end; await sleep(300)) {
      const began = Date.now(), status = await add(clients[i]);
      clients[i].times.push({ status, ms: Date.now() - began });
    }
  });
  for (const { record, times } of clients) say(`${record ? `1 MB in records of ${record}` : 'a small call'}: ${times.length} calls, ${times.slice(0, 14).map(({ status, ms }) => status === 200 ? ms : `${status}@${ms}`).join(' ')}`);
  const slowest = Math.max(...clients.flatMap(({ times }) => times.map(({ ms }) => ms))), outcome = `the slowest honest write took ${slowest} ms, and ${closed} of the stranger's connections were closed`;
  if (slowest > 10000) defect(outcome);
  return outcome;
}

if (FLOODED_PORT) flood(Number(FLOODED_PORT));
else require('./lib').check(main);
