// Happens: beside over 760 KiB of bytes, a write takes an object for a String and a string for a long, and saves them converted. The client names every string in Tenure-Strings, but hosts heed that only for Json and Object.
// Should: a mistyped argument gets 400, and the method does not run, whatever the size of another. (With --control the image has 700 KiB.)
const { check, defect, control, Cluster, THREE_NODES, jarOf, typescriptClient, QUICK } = require('./lib');

check(async () => {
  const { Tenure } = typescriptClient();
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jarOf('Album.java')], flags: QUICK });
  const album = new Tenure({ edges: `http://127.0.0.1:${a.http}` }).object('album', 'x');
  const error = await album.call('upload', { title: { en: 'Sea' }, price: '5', image: new Uint8Array((control ? 700 : 800) << 10) }).catch(it => it);
  if (!error) defect(`the call succeeded, and saved: ${await album.read('saved', {})}`);
  if (error.code !== 'bad_request') throw error;
  return 'it got 400';
});
