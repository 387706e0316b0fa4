// Happens: the TypeScript client sends the number 2 ** 60, which is exact, as 1152921504606847000. A long, a bigint or a Json parameter saves that other integer.
// Should: it arrives whole, or the client throws a TypeError before sending. (With --control it is passed as a bigint.)
const { check, defect, control, Cluster, THREE_NODES, jarOf, typescriptClient, QUICK } = require('./lib');

check(async () => {
  const { Tenure } = typescriptClient();
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jarOf('Album.java')], flags: QUICK });
  const album = new Tenure({ edges: `http://127.0.0.1:${a.http}` }).object('album', 'x');
  const error = await album.call('setFlags', { flags: control ? 2n ** 60n : 2 ** 60 }).catch(it => it);
  if (error instanceof TypeError || error?.code === 'bad_request') return 'it was refused';
  if (error) throw error;
  const saved = await album.read('saved', {});
  if (saved !== (2 ** 60).toString(2)) defect(`one bit was sent, and ${saved} was saved`);
  return 'it was saved as it was sent';
});
