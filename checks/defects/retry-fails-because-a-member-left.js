// Happens: a client's call pays three members in turn, and times out at the second. The first member leaves. The retry repeats the second call, goes on to the third, and gets a final 500,
// because that is taken for a substitute. Should: no call was made in place of another, so the retry succeeds.
const { check, defect, control, say, Cluster, THREE_NODES, jar, request, write, read, must, newKey, show } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Payroll.java')] });
  const key = newKey(), args = { how: 'members' }, members = ['ann', 'bob', 'cy'];
  await must(write(a, 'payroll/x/setMembers', { to: members.join() }));
  await must(write(a, 'payroll/x/runNow', args));
  await must(write(a, 'payroll/x-bob/beSlowFor', { millis: 1500 }));
  const first = await request(a, 'POST', '/v1/objects/payroll/x/runNow', { body: JSON.stringify(args), headers: { 'Content-Type': 'application/json', 'Idempotency-Key': key } });
  if (!first.body?.retryable) throw new Error(`the first attempt got ${show(first)}`);
  say('the first attempt has timed out');
  if (!control) await must(write(a, 'payroll/x/setMembers', { to: 'bob,cy' }));

  const retry = await write(a, 'payroll/x/runNow', args, { key });
  const paid = await Promise.all(members.map(async who => await must(read(a, `payroll/x-${who}/payments`)) - 1));
  if (retry.status !== 200 || paid.some(count => count !== 1)) defect(`the members were paid ${paid.join()} times, and the retry got ${retry.status} ${retry.text}`);
  return 'the retry succeeded, and each member was paid once';
});
