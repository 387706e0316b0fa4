// Happens: a floor's first change reads its 20 tables, whose hooks call the floor. After their host is killed, the floor waits out one timeout after another.
// Should: promise 11. The documents admit one timeout: "one that has timed out lets the calls of another pass". (With --control the tables send instead of calling.)
const { scenario, write, must, show } = require('./lib');
scenario(module, async (cluster, control) => {
  const floor = `floor/${control ? 'sends' : 'calls'}`;
  await must(write(cluster.a, `${floor}/touch`));
  for (let i = 0; i < 20; i++) await must(write(cluster.a, `${floor}-${i}/touch`));
  const { owner } = await must(cluster.admin('GET', `objects/${floor}`));
  await cluster[owner].kill();
  const began = Date.now(), answer = await write(cluster[owner === 'b' ? 'c' : 'b'], `${floor}/touch`, {}, { seconds: 75 }), seconds = (Date.now() - began) / 1000;
  return [seconds > 30, `${seconds} s after the kill the floor answered ${answer.status} ${show(answer)}`];
});
