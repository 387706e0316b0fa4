// Happens: an alarm calls three objects, catches each failure, and at the end throws an exception of its own. The first callee rejects for a few seconds, and is then never asked again.
// Should: the alarm takes effect, with each call applied once. (With --control it throws the caught failure itself. TREE names another build.)
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Chore.java', tree)] });
  const get = (name, what) => must(read(b, `chore/${name}/${what}`)), call = (name, method, args) => must(write(b, `chore/${name}/${method}`, args));
  const how = control ? 'rethrow' : 'collect', found = [];
  await call('warm', 'begin', { kind: 'alarm', how: 'plain' });
  await until(20, () => get('warm', 'count'), 'a first alarm');
  await Promise.all([600, 2000, 5000].map(async millis => {
    const name = `x${millis}`;
    await call(`${name}-a`, 'suffer', { what: 'rejects', millis });
    await call(name, 'begin', { kind: 'alarm', how });
    await until(35, () => get(name, 'count'));
    const counts = await Promise.all(['', '-a', '-b', '-c'].map(it => get(name + it, 'count')));
    say(`rejected for ${millis} ms: the counts are ${counts}, and the last failure was "${await get(name, 'lastFailure')}"`);
    if (counts.some(it => it !== 1)) found.push(millis);
  }));
  if (found.length) defect(`after 35 s, the alarms whose callee rejected for ${found.join(' and ')} ms have not taken effect once`);
  return 'each alarm took effect once';
});
