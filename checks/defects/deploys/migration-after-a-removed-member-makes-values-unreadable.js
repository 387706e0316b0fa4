// Happens: one deploy removes a Java member. A later one adds a migration with "a copy of the former type", as the refusal advises. Both exit with 0, and every value from before the first, which was read until then, answers 500.
// Should: such a value is migrated, or the deploy is refused. (With --control the member never existed.)
const { check, defect, control, say, Cluster, THREE_NODES, DEPLOYABLE, must, write, read, show, wallet, deploy } = require('./lib/sources');

check(async () => {
  const second = { MEMBERS: 'long euros', VALUES: '5' }, first = control ? { ...second, VALUES: '2 + 3 + 0 * name().length()' } : { MEMBERS: 'long euros, String note', VALUES: '5, "a gift"' };
  const third = { FORMER: 'long euros', MEMBERS: 'long cents', VALUES: '500', MIGRATION: '.migrate(1, Former.class, old -> new Money(old.euros() * 100))' };
  const { a } = await Cluster.start(THREE_NODES, { apps: [await wallet(first)], ...DEPLOYABLE });
  await must(write(a, 'wallet/ann/fill'));
  const removal = await deploy(a, await wallet(second));
  if (removal.status) throw new Error(removal.output);
  say(`without the member: ${JSON.stringify(await must(read(a, 'wallet/ann/show')))}`);
  const { status, output } = await deploy(a, await wallet(third));
  if (status && /would not be certain/.test(output)) return 'the deploy was refused';
  if (status) throw new Error(output);
  const answer = await read(a, 'wallet/ann/show');
  if (answer.body?.cents !== 500) defect(`after the accepted migration the value answers ${show(answer)}: ${answer.body?.detail}`);
  return `the value is ${answer.text}`;
});
