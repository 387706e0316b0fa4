// Happens: a message's member is skipped if the receiver's class has a getter of that name, even where an alias or an any-setter would take it, or the sender's jar has made it a real member. The message is applied without it.
// Should: it arrives whole, or waits for another jar. With --control each receiver has the sender's jar, and the any-setter is left out. TREE names another built checkout.
const { check, judge, control, until, must, request, write, read, say, jar, Cluster, THREE_NODES } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.', [first, next] = await Promise.all([jar('Tills.java', tree), jar('next/Tills.java', tree)]);
  const { a, b } = await Cluster.start(THREE_NODES, { tree, apps: [first], flags: ['--partitions', '1'], heap: '512m' }), wrong = [];
  await b.kill('SIGTERM');
  await b.start({ apps: [next] }).ready();
  const open = (name, home) => until(30, async () => (await request(a, 'POST', `/v1/objects/tills/${name}/open`,
    { body: '{}', headers: { 'Content-Type': 'application/json', 'Tenure-Home': home } })).status === 200, `${name} to be made`);
  const cases = [['alias', 'a', 'b', '5'], ['added', 'b', 'a', 'true'], ...control ? [] : [['any-setter', 'a', 'a', 'ann']]];
  for (const [what, from, to, sent] of cases) {
    await open(`from-${what}`, from);
    await open(`to-${what}`, control ? from : to);
    await must(write(a, `tills/from-${what}/pay`, { to: `to-${what}`, what }));
    const booked = await until(10, async () => (await must(read(a, `tills/to-${what}/booked`)))[what]);
    say(`${what}: sent ${sent}, ${booked ? `booked ${booked}` : 'not applied yet'}`);
    if (booked ? booked !== sent : control || what !== 'added') wrong.push(`${what}: sent ${sent}, booked ${booked}`);
  }
  return judge(wrong);
});
