// Happens: a type has @JsonTypeInfo(include = EXISTING_PROPERTY), for which Jackson itself writes each name last. An object of d105f5d5 stores a value of it as a Json of 300 KB, 15 levels deep, and reads it. After the upgrade it cannot.
// Should: what Tenure wrote and read stays readable. (--control: the names come first. TREE_D105F5D5 is a built checkout of d105f5d5, and TREE names another new one.)
const { check, defect, control, say, write, must, show, jar, Cluster, THREE_NODES } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.', old = process.env.TREE_D105F5D5 ?? tree, nameFirst = control;
  const { a, nodes } = await Cluster.start(THREE_NODES, { tree: old, apps: [await jar('Drawing.java', old)], flags: ['--partitions', '1'], heap: '512m' });
  await must(write(a, 'drawing/x/save', { depth: 15, count: 150000, nameFirst }));
  say(`before the upgrade: ${show(await write(a, 'drawing/x/parts', { nameFirst }))}`);
  for (const node of nodes) await node.kill();
  await Promise.all(nodes.map(node => node.start({ tree }).ready()));
  const answer = await write(a, 'drawing/x/parts', { nameFirst });
  if (answer.status !== 200) defect(`the stored value is read with ${show(answer)}: ${answer.body?.detail}`);
  return 'the stored value is read';
});
