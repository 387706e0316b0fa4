// Happens: while tokens are turned on or off, edge by edge, a keyed webhook (which has no token) and its retry reach edges of the two kinds. It applies twice, in either direction.
// Should: docs/security.md: such a retry "is then refused with key_expired: it is not applied again". (With --control the edge restarts without tokens.)
const fs = require('fs');
const { check, defect, control, say, tmp, Cluster, THREE_NODES, SECRET, jarOf, write, read, must, ask, newKey, brief, QUICK } = require('./lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { apps: [await jarOf('Kiosk.java')], flags: QUICK });
  fs.writeFileSync(`${tmp}/jwt.secret`, SECRET);
  await b.kill('SIGTERM');
  await b.start({ flags: [...QUICK, ...control ? [] : ['--jwt-secret-file', `${tmp}/jwt.secret`]] }).ready();
  const doubled = [];
  for (const [name, edges] of Object.entries({ on: [a, b], off: [b, a] })) {
    await must(write(a, `kiosk/${name}/open`));
    const request = { headers: { 'Idempotency-Key': newKey() }, body: '{}' }, answers = [];
    for (const edge of edges) answers.push(brief(await ask(edge, 'POST', `/v1/http/kiosk/${name}/order`, request)));
    say(`tokens are turned ${name}: ${answers.join('; ')}`);
    if (await must(read(a, `kiosk/${name}/orders`)) > 1) doubled.push(name);
  }
  if (doubled.length) defect(`one request under one key applied twice as tokens were turned ${doubled.join(' and ')}`);
  return 'each applied once';
});
