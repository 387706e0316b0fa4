// A cluster's first ca.crl is installed with a mode that its nodes cannot read. They neither log it nor show it in `status`, and the revoked node goes on writing.
// docs/security.md says that `status` warns of files that cannot be used. --control installs a list that can be read. As root it needs setpriv.
const { check, defect, control, Cluster, THREE_NODES, QUICK, write, must, show, sleep, say, tmp, command, succeed, urlOf } = require('./lib');
const fs = require('fs'), path = require('path');

check(async () => {
  // The nodes run as the runbook's do, without root's right to read any file.
  const tree = `${tmp}/tree`, unprivileged = process.getuid() ? '' : 'setpriv --bounding-set -dac_override,-dac_read_search --inh-caps -all';
  fs.mkdirSync(tree);
  fs.symlinkSync(path.resolve('examples'), `${tree}/examples`);
  fs.writeFileSync(`${tree}/tenure`, `#!/bin/sh\nexec ${unprivileged} ${path.resolve('tenure')} "$@"\n`, { mode: 0o755 });

  const cluster = await Cluster.start({}, { tree, flags: QUICK }), ca = `${tmp}/ca`, tls = node => `${tmp}/${node.id}-tls`;
  await succeed(command('cert', 'init', '--ca', ca));
  for (const [id, roles] of Object.entries({ ...THREE_NODES, a2: 'edge' })) {
    const node = cluster.add(id, roles);
    await succeed(command('cert', 'issue', '--ca', ca, '--id', id, '--region', id[0], '--roles', roles, '--out', tls(node)));
    node.ownFlags = ['--tls-dir', tls(node)];
  }
  await Promise.all(cluster.nodes.map(node => node.start().ready()));
  const { a, b, c, a2 } = cluster;
  await must(write(a2, 'counter/x/add', { by: 1 }));

  await succeed(command('cert', 'revoke', '--ca', ca, `${tls(a2)}/tls.crt`));
  for (const node of [a, b, c]) fs.writeFileSync(`${tls(node)}/ca.crl`, fs.readFileSync(`${ca}/ca.crl`), { mode: control ? 0o640 : 0 });
  await sleep(15000);
  const answer = await write(a2, 'counter/x/add', { by: 1 }, { seconds: 12 }), status = command('status', '--url', urlOf(a));
  await status.ended;
  const isNamed = /ca\.crl|certificates/.test(status.output + fs.readFileSync(`${a.data}.log`, 'utf8'));
  say(`the revoked edge's write: ${show(answer)}; status: ${status.output.split('NODE')[0].replace(/\s+/g, ' ')}`);
  await c.kill('SIGTERM');
  say(await c.start().settled() ? 'c has restarted' : `c cannot restart: ${c.lastWords}`);
  if (answer.status === 200 && !isNamed) defect('the revoked edge still writes, and neither status nor the log mentions the list');
  return answer.status === 200 ? 'the unusable list is named' : 'the revoked edge is shut out';
});
