// Happens: revoked.crl in the data folders is empty, as after a power loss, since it is written without fsync. The nodes restart and see the revocation in ca.crl, but never save it again, and `status` says nothing.
// After one more restart with an older ca.crl, the revoked edge writes. Should: "no later list undoes one" (docs/security.md, promise 77). (--control leaves revoked.crl whole.)
const { check, defect, control, Cluster, THREE_NODES, QUICK, write, must, sleep, say, tmp, command, succeed, urlOf } = require('./lib');
const fs = require('fs');

check(async () => {
  const cluster = await Cluster.start({}, { flags: QUICK }), ca = `${tmp}/ca`, tls = id => `${tmp}/${id}-tls`;
  const issue = (id, roles) => succeed(command('cert', 'issue', '--ca', ca, '--id', id, '--region', id[0], '--roles', roles, '--out', tls(id)));
  const revoke = async id => { await succeed(command('cert', 'revoke', '--ca', ca, `${tls(id)}/tls.crt`)); return fs.readFileSync(`${ca}/ca.crl`); };
  await succeed(command('cert', 'init', '--ca', ca));
  for (const [id, roles] of Object.entries({ ...THREE_NODES, a2: 'edge' })) { await issue(id, roles); cluster.add(id, roles).ownFlags = ['--tls-dir', tls(id)]; }
  await issue('a9', 'edge');
  const older = await revoke('a9'), newer = await revoke('a2'), three = cluster.nodes.slice(0, 3);
  const install = list => three.forEach(node => fs.writeFileSync(`${tls(node.id)}/ca.crl`, list));
  const edgeWrites = async seconds => (await write(cluster.a2, 'counter/x/add', { by: 1 }, { seconds })).status === 200;
  await Promise.all(cluster.nodes.map(node => node.start().ready()));
  await must(write(cluster.a2, 'counter/x/add', { by: 1 }));
  install(newer);
  await sleep(4000);
  for (const node of three) { await node.kill(); if (!control) fs.truncateSync(`${node.data}/revoked.crl`); }
  await Promise.all(three.map(node => node.start().ready()));
  if (await edgeWrites(8)) throw new Error('the revocation did not take effect');
  const status = command('status', '--url', urlOf(cluster.a));
  await status.ended;
  say(`revoked.crl has ${three.map(node => fs.statSync(`${node.data}/revoked.crl`).size)} bytes, and status ${/revoked\.crl/.test(status.output) ? 'names' : 'does not name'} it`);
  for (const node of three) await node.kill();
  install(older);
  await Promise.all(three.map(node => node.start().ready()));
  if (await edgeWrites(20)) defect('the revoked edge writes again');
  return 'the revoked edge stays out';
});
