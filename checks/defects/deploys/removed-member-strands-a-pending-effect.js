// Happens: a deploy removes a member from a Java effect's record while one such effect is unfinished. It exits with 0, and that effect never runs again, fails or reaches onEffect.
// Should: removing a member is allowed, and effects pass from old code to new. So the effect ends, or the deploy is refused. (With --control the member stays.)
const { check, defect, control, say, tmp, until, Cluster, THREE_NODES, DEPLOYABLE, must, write, read, jar, editedJar, withoutRemoved, deploy } = require('./lib/sources');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar('Post.java')], ...DEPLOYABLE }), gate = `${tmp}/gate`;
  const next = await editedJar('Post.java', control ? text => text.replace('"hello"', '"hi"') : withoutRemoved);
  await must(write(a, 'post/old/mail', { gate }));
  const { status, output } = await deploy(a, next);
  say(`the deploy exits with ${status}: ${output}`);
  if (status && /would not be certain/.test(output)) return 'the deploy was refused';
  if (status) throw new Error(output);
  require('fs').writeFileSync(gate, '');
  await must(write(a, 'post/new/mail', { gate }));
  await until(30, async () => (await read(a, 'post/new/status')).body === 'sent', 'an effect of the new code');
  if (!await until(90, async () => await must(read(a, 'post/old/status')) !== 'sending')) defect('90 s after an accepted deploy, the earlier effect has neither ended nor failed');
  return 'the earlier effect has ended';
});
