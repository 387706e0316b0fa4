// A node with a site's key and an admin token of its own erases an object, and one with a host's key declares a jurisdiction.
// Both should be refused. With --control they have the cluster's token, and both commands should work.
const { execFile } = require('child_process'), fs = require('fs');
const { check, defect, control, say, tmp, until, request, THREE_NODES } = require('../lib');
const { secured, certificate, call } = require('../lib/secured');

check(async () => {
  const cluster = await secured(THREE_NODES, { links: true });
  await call(cluster.nodes[0], 'counter/victim/add', { by: 5 });
  const tokens = control ? `${tmp}/admin.token` : `${tmp}/own.token`;
  fs.writeFileSync(`${tmp}/own.token`, 'o'.repeat(40));
  const join = async (id, roles) => {
    const node = cluster.add(id, roles);
    node.start({ flags: ['--jwt-secret-file', `${tmp}/jwt.secret`, '--admin-token-file', tokens, '--tls-dir', await certificate(id, roles)] });
    await until(60, async () => (await request(node, 'GET', '/readyz')).status === 200, `${id} to join`);
    return node;
  };
  const works = (node, ...words) => new Promise(resolve => {
    execFile('./tenure', [...words, `--url=http://127.0.0.1:${node.http}`, `--admin-token-file=${tokens}`], { timeout: 90_000 }, (failure, out, err) => {
      say(`${words[0]}: ${(out + err).trim().split('\n')[0]}`);
      resolve(!failure);
    });
  });
  const erased = await works(await join('s', 'edge'), 'erase', 'counter/victim');
  const declared = await works(await join('a1', 'host'), 'jurisdiction', 'add', 'eu', '--regions=a,b,c', '--prefix=eu/');
  const left = (await call(cluster.nodes[0], 'counter/victim/get')).text;
  if (control && !(erased && declared && left === '0')) defect(`with the cluster's token: erased ${erased}, declared ${declared}, and the counter is ${left}`);
  if (!control && (erased || declared || left !== '5')) defect(`with a key alone: erased ${erased}, declared ${declared}, and the counter is ${left}`);
  return control ? 'both commands worked' : 'both commands were refused';
});
