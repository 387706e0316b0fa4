// Happens: a migration gives older values an added member. A later deploy drops it and keeps the new type, and exits with 0. Older values then read with null in that member, and all newer ones answer 500.
// Should: "no migration may be dropped", so that deploy is refused. (With --control the migration stays.)
const { check, defect, control, say, Cluster, THREE_NODES, DEPLOYABLE, must, write, read, show, wallet, deploy } = require('./lib/sources');

check(async () => {
  const second = { FORMER: 'long cents', MEMBERS: 'long cents, String currency', VALUES: '5, "USD"', MIGRATION: '.migrate(1, Former.class, old -> new Money(old.cents(), "EUR"))' };
  const { a } = await Cluster.start(THREE_NODES, { apps: [await wallet({ MEMBERS: 'long cents', VALUES: '5' })], ...DEPLOYABLE });
  const both = async () => `the older value ${show(await read(a, 'wallet/old/show'))}, the newer ${show(await read(a, 'wallet/new/show'))}`;
  await must(write(a, 'wallet/old/fill'));
  const migration = await deploy(a, await wallet(second));
  if (migration.status) throw new Error(migration.output);
  await must(write(a, 'wallet/new/fill'));
  const before = await both();
  say(before);
  const { status, output } = await deploy(a, await wallet(control ? { ...second, VALUES: '6, "USD"' } : { ...second, MIGRATION: '' }));
  if (status && /would not be certain/.test(output)) return 'the deploy was refused';
  if (status) throw new Error(output);
  const after = await both();
  if (after !== before) defect(`the deploy was accepted, and gives ${after}`);
  return 'both values are as before';
});
