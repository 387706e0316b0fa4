// Happens: one and the same argument, a map of 20,000 URLs within the limit on bodies, is sent again and again. Some calls get a final 400, because the parser's table of names draws a seed under which too many of them collide. That can happen when the method is run again after its call of another object.
// Should: every call is answered. (--control: the numbers stand at the start of each name. TREE names another build.)
const { check, defect, control, write, must, show, jar, Cluster, THREE_NODES } = require('./lib');

const CALLS = 150, three = number => `${Math.floor(number)}`.padStart(3, '0');

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { a } = await Cluster.start(THREE_NODES, { tree, apps: [await jar('Atlas.java', tree)], flags: ['--partitions', '1'] });
  const nameOf = place => control ? `${place}/https://example.org/tiles` : `https://example.org/tiles/${place}`;
  const tiles = Object.fromEntries(Array.from({ length: 20000 }, (_, i) => [nameOf(`${three(i / 150)}/${three(i % 150)}`), 1])), answers = {};
  for (let i = 0; i < CALLS; i++) {
    const answer = await write(a, 'atlas/x/order', { tiles }), kind = `${show(answer)}${answer.status === 200 ? '' : `, applied: ${answer.body?.applied}`}`;
    answers[kind] = (answers[kind] ?? 0) + 1;
  }
  const charges = await must(write(a, 'atlas/till/charge', { amount: 0 }));
  if (answers[20000] !== CALLS) defect(`${CALLS} equal calls got ${JSON.stringify(answers)}, and another object was charged ${charges} times`);
  return 'every call was answered';
});
