// A request in the new clients' form uploads large bytes beside a null argument, through an old edge, which ignores Tenure-Nulls. Its exact repeat, under the same key, reaches a new edge and is refused with key_reused.
// It should get the first result (promise 15). With --control, the argument is not null.
const { check, defect, control, Cluster, THREE_NODES, QUICK, OLD, oldJar, roll, settle, newKey, must, brief } = require('./lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { tree: OLD, apps: [await oldJar('Docs.java')], flags: QUICK });
  await roll([b], { tree: '.' });
  // As clients/typescript/src/caller.ts sends it.
  const call = ['POST', `/v1/objects/docs/x/upload${control ? '?folder=inbox' : ''}`,
    { body: Buffer.alloc(900_000), headers: { 'Tenure-Body': 'data', [control ? 'Tenure-Strings' : 'Tenure-Nulls']: 'folder', 'Idempotency-Key': newKey() } }];
  await must(settle(a, ...call));
  const repeat = await settle(b, ...call);
  if (repeat.status !== 200) defect(`the exact repeat of an applied call got ${brief(repeat)}`);
  return 'the repeat got the first result';
});
