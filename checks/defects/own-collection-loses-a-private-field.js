// Happens: a class that extends AbstractList is written as its elements, without a private field that is not one of them. The call gets 200.
// Should: a result shows all its fields, or is refused.
const { check, defect, jar, Cluster, THREE_NODES, write, refused, show } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar('Roster.java')] });
  const answer = await write(a, 'roster/x/privatePage', {});
  if (answer.status !== 200 && !refused(answer)) throw new Error(`the call got ${show(answer)}`);
  if (answer.status === 200 && !answer.text.includes('cursor')) defect(`${answer.text} lacks the cursor`);
  return 'the result was whole or refused';
});
