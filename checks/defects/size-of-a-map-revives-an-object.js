// Happens: onConnect asks for a map's size(), and writes nothing. The count that size() stores brings a deleted object back into the listing, and lists names that nobody has written.
// Should: an object is listed from its first write until it is deleted. (--control: the hook counts with all().)
const { check, defect, control, Cluster, THREE_NODES, jar, write, must, connect } = require('./lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Lobby.java')] }), { a } = cluster;
  const how = control ? 'all' : 'size', listed = async () => (await must(cluster.admin('GET', 'objects/lobby'))).names;
  await must(write(a, `lobby/${how}-deleted/enter`, { guest: 'ann' }));
  await must(write(a, `lobby/${how}-deleted/close`));
  if ((await listed()).length) throw new Error('the object is still listed after its deletion');

  for (const name of ['deleted', 'unwritten']) {
    if (!(await connect(a, `lobby/${how}-${name}`)).text.includes('hello')) throw new Error('a socket was refused');
  }
  const names = await listed();
  if (names.length) defect(`no code has written, and the listing has ${names.join(' and ')}`);
  return 'nothing is listed';
});
