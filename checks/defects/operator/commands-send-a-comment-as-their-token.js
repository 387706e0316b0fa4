// Happens: the file of admin tokens starts with a comment, which nodes now allow. `tenure status --admin-token-file` with that file sends "#", and is refused.
// Should: it sends "the first token in this file". (With --control the comment comes second.)
const fs = require('fs');
const { check, defect, control, tmp, sleep, run, Cluster, THREE_NODES, request, must } = require('./lib');

check(async () => {
  const file = `${tmp}/admin.token`, token = require('crypto').randomBytes(32).toString('hex'), comment = '# replaced in January';
  fs.writeFileSync(file, token);
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--warm-up=false', '--admin-token-file', file] });
  fs.writeFileSync(file, (control ? [token, comment] : [comment, token]).join('\n'));
  await sleep(4000);
  await must(request(a, 'GET', '/v1/admin/shards', { headers: { authorization: `Bearer ${token}` } }));
  const { status, output } = await run('./tenure', ['status', '--url', `http://127.0.0.1:${a.http}`, '--admin-token-file', file]);
  if (status && /token|401/.test(output)) defect(`the nodes accept the file, but status exits with ${status}: ${output.slice(0, 200)}`);
  if (status) throw new Error(output);
  return 'status has sent the token';
});
