const { defect, control, say, sleep, together, jar, write, must, show } = require('.');
const { start } = require('../../hosts/lib/hazards');

/** One effect does harm beside `jobs` harmless ones, which are spread over three hosts' regions or live with it. */
module.exports = async (how, method, jobs) => {
  const cluster = await start([await jar(`${__dirname}/../types/Job.java`)]), edge = cluster.a9;
  const dead = () => cluster.nodes.filter(node => !node.alive).map(node => node.id);
  for (const node of cluster.nodes) node.child.on('exit', code => say(`${node.id} has ended with ${code}`));
  await must(write(edge, 'counter/x/add', { by: 1 }));
  await must(write(edge, 'hazard/bad/work', { millis: 0 }));
  for (let i = 0; i < (control ? 0 : jobs); i += 10) await together(10, j => must(write(edge, `job/j${i + j}/${method}`)));
  await sleep(6000);
  say('the harmful effect is started');
  await (how === 'memory' ? write(edge, 'job/bad/leak') : write(edge, 'hazard/bad/effect', { how }, { seconds: 10 }));
  let named = [];
  for (let i = 0; i < 28 && dead().length < 2; i++) { await sleep(1000); }
  named = [...new Set(cluster.nodes.flatMap(node => require('fs').readFileSync(`${node.data}.log`, 'utf8').match(/effects of \S+ are held back/g) ?? []))];
  const answer = await write(edge, 'counter/x/add', { by: 1 }, { seconds: 11 });
  const report = `${dead().length} nodes have ended (${dead()}); the logs name ${named.filter(l => l.includes('job/j')).length} innocent objects as held and ${named.filter(l => l.includes('/bad')).length} guilty; a write to a counter gets ${show(answer)}`;
  if (dead().length > 1) defect(report);
  return report;
};
