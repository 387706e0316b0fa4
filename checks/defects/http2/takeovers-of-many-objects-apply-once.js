// Happens: nothing so far. Callers write to 2,000 objects with both kinds of keys, and repeat old calls, while hosts die or freeze in turn and a shard's leader dies with one.
// Should: each object's answers form one chain, a repeat gets its first result, and no call waits for 10 s.
const path = require('path'), { randomUUID } = require('crypto');
const { check, defect, say, sleep, together, Cluster, jar, write, newKey, show } = require('./lib');

const OBJECTS = 2000, below = count => Math.floor(Math.random() * count);

check(async () => {
  const apps = [await jar(path.resolve(__dirname, 'types/Chain.java'))], KEEPER = 'store,coordinator';
  const cluster = await Cluster.start({ a: `edge,${KEEPER}`, b: `edge,host,${KEEPER}`, c: KEEPER, a1: 'host', a2: 'host' }, { apps, flags: ['--warm-up=false', '--partitions', '1'], heap: '512m' });
  const chains = Array.from({ length: OBJECTS }, () => []);
  let isOver = false, ids = 0, repeats = 0, longestMs = 0;

  async function send(object, call, edge = cluster.b) {
    const began = Date.now(), answer = await write(edge, `chain/${object}/link`, { id: call.id, millis: 0 }, { key: call.key, seconds: 60 });
    longestMs = Math.max(longestMs, Date.now() - began);
    if (answer.status !== 200) defect(`${call.id} got ${show(answer)}`);
    return answer.body;
  }
  async function link(object, edge) {
    const call = { id: `c${ids++}`, key: object % 2 ? newKey() : randomUUID() };
    call.link = await send(object, call, edge);
    chains[object].push(call);
  }
  async function repeat(object) {
    const call = chains[object].at(-1 - below(Math.min(2, chains[object].length))), link = await send(object, call);
    repeats++;
    if (JSON.stringify(link) !== JSON.stringify(call.link)) defect(`${JSON.stringify(call.link)} was repeated, and got ${JSON.stringify(link)}`);
  }
  const linkAll = edge => together(100, async first => { for (let object = first; object < OBJECTS; object += 100) await link(object, edge); });

  await linkAll(cluster.a); // This makes a their home.
  const load = together(400, async () => { for (; !isOver; await sleep(below(200))) await (below(3) ? link : repeat)(below(OBJECTS)); });
  const restart = async (...nodes) => { await Promise.all(nodes.map(node => node.kill())); await sleep(6000); await Promise.all(nodes.map(node => node.start().ready())); };
  const freeze = async ({ child }) => { child.kill('SIGSTOP'); await sleep(6000); child.kill('SIGCONT'); };
  const { a, a1, a2 } = cluster;
  say(`owners: ${await together(8, async i => (await cluster.admin('GET', `objects/chain/${i}`)).body.owner)}`);
  for (const [name, fault] of Object.entries({ 'a host dies': () => restart(a1), 'the other freezes': () => freeze(a2), 'the region dies': () => restart(a, a1, a2) })) {
    await sleep(5000);
    await fault();
    say(`${name}: ${ids} calls so far, of which the longest took ${longestMs} ms`);
  }
  await sleep(5000);
  isOver = true;
  await load;
  await linkAll();
  chains.forEach((calls, object) => calls.sort((one, other) => one.link.place - other.link.place).forEach(({ id, link }, i) => {
    if (link.id !== id || link.object !== `${object}` || link.place !== i + 1 || link.previous !== (calls[i - 1]?.id ?? '')) defect(`${id} at place ${i + 1} of object ${object} got ${JSON.stringify(link)}`);
  }));
  if (longestMs > 10000) defect(`a call waited for ${longestMs} ms`);
  return `${ids} calls applied once, and ${repeats} repeats got their first results`;
});
