// Happens: a login is rejected while its other branch still hashes. That branch goes on during a turn of another object, and sets a timer there. The other object's call fails for good with 500, "has left a timer running".
// Should: an object's code harms only that object. With --control, the other branch sets no timer. This needs the package registry.
const { check, defect, control, sleep, Cluster, THREE_NODES, SMALL, write, show, build } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [await build('neighbours.ts')] }), failures = [];
  for (let i = 0; i < 30; i++) {
    const login = await write(a, `login/l${i}/enter`, { user: 'banned', password: control ? 'right' : 'wrong' });
    if (login.status !== 409) failures.push(`${show(login)}: ${login.body?.detail}`);
    await sleep(200);
    const answer = await write(a, `tally/t${i}/add`);
    if (answer.status !== 200) failures.push(`${show(answer)}: ${answer.body?.detail}`);
  }
  if (failures.length) defect(`${failures.length} of 60 calls failed, such as with ${(failures.find(it => it.includes('tally')) ?? failures[0]).slice(0, 160)}`);
  return 'no other object was harmed';
});
