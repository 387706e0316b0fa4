// A token's `sub` is a JSON number beyond 64 bits. Old and new edges turn it into different texts, so its keys differ, and a retry that crosses the upgrade is applied twice.
// It should apply once (promises 5 and 15). With --control, the same digits are a JSON string.
const { check, defect, control, say, Cluster, THREE_NODES, QUICK, OLD, oldJar, tokenFlags, roll, settle, signed, bearer, newKey, owner, must, brief } = require('./lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { tree: OLD, apps: [await oldJar('Hook.java')], flags: [...QUICK, ...tokenFlags()] });
  await roll([b], { tree: '.' });
  const digits = '110169484474386276334', token = signed(`{"sub":${control ? `"${digits}"` : digits},"exp":${Math.floor(Date.now() / 1000) + 3000},"scope":"write:*/*"}`);
  const call = ['POST', '/v1/objects/hook/x/note', { body: '{"text":"paid"}', headers: { ...bearer(token), 'Idempotency-Key': newKey() } }];
  await must(settle(a, ...call));
  say(`the retry, through the new edge: ${brief(await settle(b, ...call))}`);
  const notes = await must(owner(a, 'hook/x/notes'));
  if (notes !== 'paid') defect(`one call with one token and one key has left '${notes}'`);
  return 'the call was applied once';
});
