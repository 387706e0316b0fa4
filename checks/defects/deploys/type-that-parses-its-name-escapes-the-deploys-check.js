// Happens: a Java type parses its name as a UUID above its cells. The cluster then records no shape for it, without a word, so a deploy that renames a stored member exits with 0, and every stored object answers 500.
// Should: that deploy is refused, and affects no object. (With --control the type does not parse its name.)
const { check, defect, control, say, Cluster, THREE_NODES, DEPLOYABLE, must, write, read, show, editedJar, deploy } = require('./lib/sources');

check(async () => {
  const base = text => control ? text.replace('UUID.fromString(name()).toString()', 'name()') : text, purse = `purse/${require('crypto').randomUUID()}`;
  const { a } = await Cluster.start(THREE_NODES, { apps: [await editedJar('Purse.java', base)], ...DEPLOYABLE });
  await must(write(a, `${purse}/fill`, { amount: 5 }));
  const { status, output } = await deploy(a, await editedJar('Purse.java', text => base(text).replace('euros', 'cents')));
  say(`the deploy exits with ${status}: ${output}`);
  if (status === 1) return /cannot tell|not be certain/.test(output) ? 'the deploy was refused' : Promise.reject(new Error(output));
  const answer = await read(a, `${purse}/show`);
  defect(`the deploy was accepted, and the stored object answers ${show(answer)}: ${answer.body?.detail}`);
});
