// Tokens are being turned on, one edge at a time. A keyed request without a token goes to a public path, and its retry reaches an edge of the other kind. It is applied twice, in either order. Only the newest release is needed.
// It should apply once: docs/security.md promises key_expired for such a retry (promise 5). With --control, the edge restarts without tokens.
const { check, defect, control, say, Cluster, THREE_NODES, QUICK, jar, tokenFlags, roll, settle, newKey, owner, must, brief } = require('./lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { apps: [await jar(`${__dirname}/types/Hook.java`)], flags: QUICK });
  await roll([b], { flags: control ? QUICK : [...QUICK, ...tokenFlags()] });
  const doubled = [];
  for (const [name, first, second] of [['on', a, b], ['off', b, a]]) {
    const delivery = ['POST', `/v1/http/hook/${name}/webhook`, { body: 'paid', headers: { 'Idempotency-Key': newKey() } }];
    await must(settle(first, ...delivery));
    say(`the retry with tokens ${name}: ${brief(await settle(second, ...delivery))}`);
    if (await must(owner(a, `hook/${name}/notes`)) !== 'paid') doubled.push(name);
  }
  if (doubled.length) defect(`a webhook's retry under its key was applied again with tokens turned ${doubled.join(', and ')}`);
  return 'each delivery was applied once';
});
