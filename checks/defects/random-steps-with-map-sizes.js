// Runs random turns on pairs of objects. One counts a map with size(), and its twin by reading it.
// Should: both see the same sizes, and are listed alike.
const { check, defect, together, say, Cluster, THREE_NODES, jar, write, must } = require('./lib');

const STEPS = 'size size size size clear clear clear put1 put2 remove1 delete delete delete set emit alarm send'.split(' ');
const pick = list => list[Math.floor(Math.random() * list.length)], PAIRS = 400;

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Drawer.java')] });
  const histories = Array.from({ length: PAIRS }, () => []), wrong = new Map();
  for (let round = 0; round < 8; round++) {
    await together(20, async lane => {
      for (let i = lane; i < PAIRS; i += 20) {
        const steps = Array.from({ length: pick([1, 2, 3, 4, 5]) }, () => pick(STEPS) + pick('AAB')).join(' ');
        histories[i].push(steps);
        const [sized, scanned] = await Promise.all(['size', 'scan'].map(how => must(write(pick(cluster.nodes), `drawer/${how}${i}/run`, { steps: steps.replaceAll('size', how) }))));
        if (sized !== scanned) defect(`sizes ${sized} in place of ${scanned} after ${histories[i].join(' | ')}`);
      }
    });
    const listed = new Set((await must(cluster.admin('GET', 'objects/drawer?limit=1000'))).names);
    histories.forEach((history, i) => listed.has(`size${i}`) === listed.has(`scan${i}`) || wrong.has(i) || wrong.set(i, history.join(' | ')));
  }
  const shortest = [...wrong.values()].sort((x, y) => x.length - y.length);
  shortest.slice(0, 12).forEach(say);
  if (wrong.size) defect(`${wrong.size} of ${PAIRS} pairs are not listed alike, as after ${shortest[0]}`);
  return 'size() made no difference';
});
