// Happens: nothing so far. A few connections carry many callers' uploads, downloads, streams and keyed writes, of which some are cancelled, while hosts freeze and die and objects move.
// Should: every caller gets only its own answer, whole, and each write applies once.
const { check, defect, say, sleep, together, mirrors, ask, connectHttp2, newKey, request } = require('./lib');

const OBJECTS = 12, pick = list => list[Math.floor(Math.random() * list.length)];

check(async () => {
  const cluster = await mirrors(), connections = await together(3, () => connectHttp2(cluster.a));
  const counts = Array.from({ length: OBJECTS }, () => new Set()), seen = {};
  let isOver = false, tags = 0, longestMs = 0;

  async function add(object, tag) {
    const headers = { 'idempotency-key': newKey() }, began = Date.now();
    for (let giveUpMs = pick([2, 20, 20000]); Date.now() - began < 60000; giveUpMs = 20000, await sleep(20)) {
      const answer = await ask(pick(connections), 'POST', `${object}/add?tag=${tag}`, { headers, giveUpMs });
      if (answer.status !== 200 || !answer.isWhole) continue;
      const count = Number(answer.text.slice(tag.length));
      if (!answer.text.startsWith(tag) || counts[object].has(count)) defect(`the write ${tag} of object ${object} got ${answer.text}`);
      longestMs = Math.max(longestMs, Date.now() - began);
      return counts[object].add(count);
    }
    defect(`the write ${tag} got no answer in a minute`);
  }

  async function mirror(object, tag) {
    const repeats = pick([1, 1, 1, 100, 3000, 30000]), text = tag.repeat(repeats);
    const [method, path, expected, body] = pick([['POST', 'echo', text, text], ['GET', 'repeat', text], ['HEAD', 'repeat', ''], ['POST', 'pour', text.repeat(4)], ['GET', 'events', undefined]]);
    const giveUpMs = path === 'events' ? 30 : pick([1, 10, 50, 20000, 20000, 20000]);
    const answer = await ask(pick(connections), method, `${object}/${path}?tag=${tag}&repeats=${repeats}`, { body, giveUpMs });
    const outcome = answer.error ?? answer.status;
    seen[outcome] = (seen[outcome] ?? 0) + 1;
    if (answer.status !== 200) return;
    if (answer.headers['x-tag'] !== tag) defect(`${method} ${path} for ${tag} got the answer for ${answer.headers['x-tag']}`);
    if (expected !== undefined && (answer.isWhole ? answer.text !== expected : !expected.startsWith(answer.text))) {
      defect(`${method} ${path} for ${tag} got ${answer.text.length} of ${expected.length} bytes, ${answer.isWhole ? 'as if' : 'not'} whole, with the reset code ${answer.reset}`);
    }
  }

  await together(OBJECTS, object => add(object, 'first.'));
  const load = together(60, async caller => {
    while (!isOver) await (caller % 2 ? add : mirror)(Math.floor(Math.random() * OBJECTS), `t${tags++}.`);
  });
  const moveAll = home => together(OBJECTS, object => request(cluster.a, 'POST', `/v1/admin/objects/mirror/${object}/move`, { body: JSON.stringify({ home }), timeout: 30000 }));
  await sleep(4000);
  for (const [home, fault] of [['b', async ({ child }) => { child.kill('SIGSTOP'); await sleep(6000); child.kill('SIGCONT'); }], ['c', node => node.kill()]]) {
    say(`moves to ${home}: ${(await moveAll(home)).map(answer => answer.status).join(' ')}`);
    await sleep(2000);
    await fault(cluster[home]);
    await sleep(10000);
  }
  isOver = true;
  await load;
  await together(OBJECTS, object => add(object, 'last.'));
  say(`other requests: ${JSON.stringify(seen)}; the longest write took ${longestMs} ms`);
  counts.forEach((all, object) => all.size === Math.max(...all) || defect(`object ${object} has counted ${Math.max(...all)} of ${all.size} writes`));
  if (connections.some(it => it.goaway)) defect(`the edge sent ${connections.find(it => it.goaway).goaway}`);
  return `${counts.reduce((sum, all) => sum + all.size, 0)} writes applied once, and no caller got another's answer`;
});
