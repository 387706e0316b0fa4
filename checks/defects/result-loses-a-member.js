// Happens: a record's helper isActive() replaces its component "active" in a result, and a class that extends AbstractList or Date loses its own fields. Each call gets 200.
// Should: a result shows all its fields, or is refused. With --control the results are plain records.
const { check, defect, control, say, jar, Cluster, THREE_NODES, write, refused, show } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar('Roster.java')] }), wrong = [];
  for (const [method, wanted] of [['member', '"active":true'], ['page', '"next":"cursor"'], ['stamp', '"by":"ann"']]) {
    const answer = await write(a, `roster/x/${method}`, { plain: control });
    say(`${method}: ${show(answer)}`);
    if (answer.status !== 200 && (control || !refused(answer))) throw new Error(`${method} got ${show(answer)}`);
    if (answer.status === 200 && !answer.text.includes(wanted)) wrong.push(`${answer.text} lacks ${wanted}`);
  }
  if (wrong.length) defect(wrong.join('; '));
  return 'every result was whole or refused';
});
