// An argument within every limit nests a variant of a sealed type. Each level copies all the tokens below it, so reading it runs out of time or memory, and
// the object is quarantined. It should be read as a plain record is. --control declares a plain record, and --sealed the sealed type. TREE names another checkout.
const { check, defect, control, say, write, must, show, jar, Cluster, THREE_NODES } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.', method = control ? 'plain' : process.argv.includes('--sealed') ? 'sealed' : 'variant';
  const cluster = await Cluster.start(THREE_NODES, { tree, apps: [await jar('Outline.java', tree)], flags: ['--partitions', '1'], heap: '512m' });
  const named = method === 'sealed' ? { '@type': 'Group' } : {}, leaf = marks => ({ ...named, sections: [], marks: Array(marks).fill(1) });
  await must(write(cluster.a, `outline/x/${method}`, { outline: leaf(1) }));
  let outline = leaf(450000);
  for (let depth = 0; depth < Number(process.env.DEPTH ?? 200); depth++) outline = { ...named, sections: [outline], marks: [] };
  const answers = [];
  for (const argument of [outline, outline, outline, leaf(1)]) {
    const began = Date.now(), answer = await write(cluster.a, `outline/x/${method}`, { outline: argument });
    say(`${show(answer)} ${answer.body?.detail ?? ''} after ${Date.now() - began} ms`);
    answers.push(answer);
  }
  const ended = cluster.nodes.filter(node => !node.alive).map(node => `${node.id} ended: ${node.lastWords}`);
  if (ended.length || answers.some(answer => answer.status !== 200)) defect(`three large calls and a small one got ${answers.map(show).join(', ')}. ${ended.join('. ')}`);
  return 'every call was answered';
});
