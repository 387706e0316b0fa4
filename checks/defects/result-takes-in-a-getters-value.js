// Happens: a call's result has a computed getter. The caller hands that getter's value to an any-setter, or lets it overwrite a member that has its name as an alias.
// Should: the result arrives as it was returned, as it does with --control, where the classes lack the getters. TREE names another built checkout.
const { check, judge, control, must, write, jar, Cluster, THREE_NODES } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { a } = await Cluster.start(THREE_NODES, { tree, apps: [await jar('Parcels.java', tree)], flags: ['--partitions', '1'], heap: '512m' });
  const arrived = await must(write(a, 'parcels/caller/fetch', { withGetters: !control }));
  return judge(['{a=2, b=3}', '5000'].flatMap((returned, i) => arrived[i] === returned ? [] : [`${returned} arrived as ${arrived[i]}`]));
});
