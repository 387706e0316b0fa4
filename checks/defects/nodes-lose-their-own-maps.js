// Happens: nodes of a sound cluster restart without their file `map`, without `groups/cluster`, or without both.
// Should: they come back with no operator, and with every write.
const fs = require('fs');
const { check, defect, say, together, Cluster, THREE_NODES, write, read, must } = require('./lib');

const COUNTERS = 6;

check(async () => {
  const { a, b, c, nodes } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m' });
  const losses = [[[c], ['map']], [nodes, ['map']], [nodes, ['groups/cluster']], [nodes, ['map', 'groups/cluster']], [[b], ['map', 'groups/cluster']]];
  for (const [round, [victims, files]] of losses.entries()) {
    await together(COUNTERS, i => must(write(a, `counter/n${i}/add`, { by: 1 })));
    await Promise.all(victims.map(node => node.kill()));
    for (const node of victims) for (const file of files) fs.rmSync(`${node.data}/${file}`);
    const what = `${victims.length} of 3 nodes lost ${files.join(' and ')}`;
    await Promise.all(victims.map(node => node.start().ready())).catch(failure => defect(`${what}: ${failure.message}`));
    const answers = await together(COUNTERS, i => read(victims[0], `counter/n${i}/get`, { seconds: 30 }));
    if (answers.some(answer => answer.body !== round + 1)) defect(`${what}, and the counters read ${JSON.stringify(answers.map(answer => answer.body))}`);
    say(`${what}, and came back`);
  }
  return 'every node came back with every write';
});
