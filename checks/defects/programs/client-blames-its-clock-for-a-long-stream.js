// Happens: a client's fetch meets a streamed body of 14 s. It gives that attempt up at 12 s, repeats it, gets key_expired, and blames its own clock. From then on all its writes have keys without a time, each of which leaves a mark for good.
// Should: the client goes on with UUIDv7 keys, since its clock is right. (With --control the body takes 2 s.)
const { check, defect, control, say, Cluster, THREE_NODES, SMALL, jar } = require('./lib'), { typeScriptClient } = require('../lib/clients');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar('Reader.java')], ...SMALL }), tenure = await typeScriptClient(a);
  const nextKey = async () => (await tenure.object('reader', 'other').fetch('/key', { method: 'POST' })).text();
  if ((await nextKey())[14] !== '7') throw new Error('the first key is no UUIDv7');
  say(await tenure.object('reader', 'r').fetch(`/speak?${control ? 2 : 14}`, { method: 'POST' }).then(response => response.text(), String));
  const key = await nextKey();
  if (key[14] !== '7') defect(`a later write to another object has the key ${key}, which is no UUIDv7`);
  return 'the keys still have a time';
});
