// Happens: each tls.crt holds an intermediate that expires before the node's own certificate. All links close at that moment, while the metric still promises a year.
// Should: "Alert on tenure_certificate_expiry_timestamp_seconds" (docs/security.md) warns of it. (Control: the intermediate outlasts the others.) It needs OpenSSL 3.
const fs = require('fs'), { execFileSync } = require('child_process');
const { check, defect, control, say, sleep, tmp, request, write, must, show, Cluster, THREE_NODES, QUICK } = require('./lib');

const openssl = line => execFileSync('openssl', line.split(' '), { cwd: tmp, stdio: 'pipe' });
const NEW_KEY = '-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes', DAY_MS = 86400e3;

/** Makes NAME.key, and gives its certificate. */
function issue(name, issuer, endMs, ...extensions) {
  openssl(`req ${NEW_KEY} -keyout ${name}.key -out request -subj /CN=${name} ${extensions.map(it => `-addext ${it}`).join(' ')}`);
  const end = new Date(endMs).toISOString().replace(/^..|[-T:]|\.\d+/g, '');
  return openssl(`ca -batch -notext -config ca.conf -cert ${issuer}.crt -keyfile ${issuer}.key -in request -enddate ${end}`).toString();
}

check(async () => {
  const cluster = await Cluster.start({}, { heap: '384m', flags: QUICK }), endMs = Date.now() + 80000;
  fs.writeFileSync(`${tmp}/index`, '');
  fs.writeFileSync(`${tmp}/ca.conf`, ['[ca]', 'default_ca=own', '[own]', 'database=index', 'serial=serial', 'rand_serial=yes', 'new_certs_dir=.', 'policy=names',
    'default_md=sha256', 'copy_extensions=copy', '[names]', 'commonName=supplied'].join('\n'));
  openssl(`req -x509 ${NEW_KEY} -keyout root.key -out root.crt -subj /CN=root -days 999`);
  const middle = issue('middle', 'root', control ? endMs + 900 * DAY_MS : endMs, 'basicConstraints=critical,CA:true');
  fs.writeFileSync(`${tmp}/middle.crt`, middle);
  for (const [id, roles] of Object.entries(THREE_NODES)) {
    const folder = `${tmp}/${id}-tls`, names = [`node:${id}`, `region:${id}`, ...roles.split(',').map(role => `role:${role}`)].map(it => `URI:tenure:${it}`);
    fs.mkdirSync(folder);
    fs.writeFileSync(`${folder}/tls.crt`, issue(id, 'middle', endMs + 365 * DAY_MS, 'extendedKeyUsage=serverAuth,clientAuth', `subjectAltName=${names}`) + middle);
    fs.copyFileSync(`${tmp}/${id}.key`, `${folder}/tls.key`);
    fs.copyFileSync(`${tmp}/root.crt`, `${folder}/ca.crt`);
    cluster.add(id, roles).ownFlags = ['--tls-dir', folder];
  }
  await Promise.all(cluster.nodes.map(node => node.start().ready()));
  await must(write(cluster.a, 'counter/c/add', { by: 1 }));

  const seconds = /^tenure_certificate_expiry_timestamp_seconds\S* (.*)/m.exec((await request(cluster.a, 'GET', '/metrics')).text)[1];
  const days = Math.round((seconds * 1000 - Date.now()) / DAY_MS);
  say(`by the metric, ${days} days are left`);
  await sleep(endMs + 5000 - Date.now());
  const answer = await write(cluster.a, 'counter/c/add', { by: 1 }, { seconds: 15 });
  if (answer.status !== 200 && days > 21) defect(`the metric has just promised ${days} days, and a write gets ${show(answer)}`);
  return 'the metric is right';
});
