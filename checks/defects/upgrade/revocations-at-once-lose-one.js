// Happens: several `cert revoke` commands run at once on one authority, as from `xargs -P` or a playbook. All exit with 0, but ca.crl lacks some, and those nodes go on writing.
// Should: a revoked certificate loses its links (promise 77), or its command fails. (--control runs the commands one after another.)
const { check, defect, control, Cluster, THREE_NODES, QUICK, write, must, sleep, say, tmp, command, succeed } = require('./lib');
const fs = require('fs');

check(async () => {
  const cluster = await Cluster.start({}, { flags: QUICK }), ca = `${tmp}/ca`, tls = node => `${tmp}/${node.id}-tls`;
  await succeed(command('cert', 'init', '--ca', ca));
  for (const [id, roles] of Object.entries({ ...THREE_NODES, a2: 'edge', a3: 'edge', a4: 'edge' })) {
    const node = cluster.add(id, roles);
    await succeed(command('cert', 'issue', '--ca', ca, '--id', id, '--region', id[0], '--roles', roles, '--out', tls(node)));
    node.ownFlags = ['--tls-dir', tls(node)];
  }
  await Promise.all(cluster.nodes.map(node => node.start().ready()));
  const edges = cluster.nodes.slice(3), revoke = edge => succeed(command('cert', 'revoke', '--ca', ca, `${tls(edge)}/tls.crt`));
  for (const edge of edges) await must(write(edge, 'counter/x/add', { by: 1 }));
  if (control) for (const edge of edges) await revoke(edge); else await Promise.all(edges.map(revoke));
  say('all three commands have exited with 0');
  for (const node of cluster.nodes.slice(0, 3)) fs.copyFileSync(`${ca}/ca.crl`, `${tls(node)}/ca.crl`);
  await sleep(10000);
  const answers = await Promise.all(edges.map(edge => write(edge, 'counter/x/add', { by: 1 }, { seconds: 8 })));
  const still = edges.filter((_, i) => answers[i].status === 200).map(edge => edge.id);
  if (still.length) defect(`the revoked edges ${still} still write`);
  return 'all three edges are shut out';
});
