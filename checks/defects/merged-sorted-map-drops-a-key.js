// Happens: an argument has a member with @JsonMerge whose map is sorted. It takes the keys "1.0" and "1.00" as one, drops an entry, and answers 200.
// Should: two names for one key are a 400. (--control: the same map without @JsonMerge. TREE names another build.)
const { check, defect, control, write, show, jar, Cluster, THREE_NODES } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { a } = await Cluster.start(THREE_NODES, { tree, apps: [await jar('Drawing.java', tree)], flags: ['--partitions', '1'], heap: '512m' });
  const answer = await write(a, `drawing/x/${control ? 'plain' : 'merge'}`, { prices: { merged: { '1.0': 'a', '1.00': 'b' } } });
  if (answer.status === 200) defect(`two entries arrived as ${answer.text}`);
  return `it got ${show(answer)}: ${answer.body?.detail}`;
});
