// Happens: nothing known. Two jurisdictions are declared at once over objects that use every feature, under load, while the old shard's leader crashes.
// Should: no text stays outside, every repeat gets its first answer, no call applies twice, and all that holds after a backup and its restore.
const path = require('path');
const { check, defect, say, sleep, until, together, tmp, Cluster, THREE_NODES, jar, request, write, read, must, show } = require('../lib');
const { command, urlOf } = require('../lib/backups');
const { fillDossiers, marksOf, callOf, socket } = require('../lib/dossiers');
const { search, listed } = require('../lib/search');

check(async () => {
  const cluster = await Cluster.start({ ...THREE_NODES, d: 'edge,host,store' }, { flags: ['--partitions=1', '--warm-up=false', '--initial-stores=4'], apps: [await jar('Dossier.java')], heap: '512m' });
  const { a, b, c, d } = cluster, wrong = [], marks = marksOf('SECRET');
  const declare = () => [['eu', 'b,c,d', 'eu/'], ['us', 'a,b,c', 'üs+%']].map(([name, regions, prefix]) =>
    command('jurisdiction', 'add', name, `--regions=${regions}`, `--prefix=${prefix}`, '--url', urlOf(b)));
  const generate = async (query = '') => (await must(request(a, 'POST', `/v1/names${query}`))).name;
  const eu = await fillDossiers(a, 'eu/', 'SECRET'), us = await fillDossiers(d, 'üs+%', 'OTHER');
  for (const home of ['d', 'b', 'a']) await must(request(a, 'POST', '/v1/admin/objects/dossier/eu%2Fann/move', { body: JSON.stringify({ home }), timeout: 70000 }));
  const unused = `eu/${await generate()}`, listener = await socket(c, '/v1/objects/chat/eu%2Froom');

  // Each caller has two objects of its own, and changes both in each turn.
  const names = [`eu/${await generate()}`, ...Array.from({ length: 7 }, (_, i) => `eu/load-${i}`)], counts = names.map(() => 0);
  let isLoaded = true, posts = 0;
  const load = Promise.all([together(names.length, async i => {
    for (; isLoaded; await sleep(150)) {
      const other = `${names[i]}-peer`, text = 'SECRET-load.', method = ['call', 'callAlone', 'send'][i % 3];
      await must(write([b, c, d][counts[i] % 3], callOf(names[i], method), { other, text, ...method === 'send' && { method: 'note' } }, { seconds: 60 }));
      counts[i]++;
    }
  }), (async () => { for (; isLoaded; await sleep(100), posts++) await must(write(d, 'chat/eu%2Froom/post', { text: 'SECRET-post.' }, { seconds: 60 })); })()]);
  await sleep(3000);
  const declaring = declare();
  await until(60, () => /[1-9]\d* moves begun|still/.test(declaring[0].output), 'the first moves');
  await a.kill();
  await a.start().ready();
  for (const each of declaring) if (await each.ended !== 0) throw new Error(each.lastLine);
  say(declaring[0].output);
  const look = when => {
    for (const left of [search(marks, [a.data]), search(marksOf('OTHER'), [d.data])]) if (left.size) wrong.push(`${when}: ${listed(left)}`);
  };
  look('once they hold');
  isLoaded = false;
  await load;
  if (listener.frames.filter(it => it.includes('"event"')).length !== posts && !await until(5, () => listener.frames.length === posts + 1)) wrong.push(`a socket got ${listener.frames.length - 1} of ${posts} events`);

  // A generated name may say another shard than the prefix does.
  const inside = await generate('?jurisdiction=eu'), odd = [unused, inside, inside.slice(3), `üs+%${inside.slice(3)}`];
  for (const name of odd) {
    const answers = [await read(a, callOf(name, 'count')), await request(a, 'GET', `/v1/objects/${callOf(name, 'count')}`), await write(a, callOf(name, 'note'), { text: name.startsWith('eu/') ? 'SECRET-generated.' : '' }), await read(d, callOf(name, 'count'))];
    if (!/^0,0,".*1",1$/.test(answers.map(show))) wrong.push(`${name} answers ${answers.map(show)}`);
  }
  const judge = async when => {
    wrong.push(...[...await eu.repeat(a), ...await us.repeat(d)].map(it => `${when}: ${it}`));
    for (const [name, count] of [...names.map((name, i) => [`${name}-peer`, counts[i]]), ...odd.map(name => [name, 1]), [eu.bob, 4], [us.bob, 4]]) {
      let got;
      if (!await until(15, async () => (got = show(await read(a, callOf(name, 'count')))) === String(count))) wrong.push(`${when}: ${name} counts ${got}, and not ${count}`);
    }
    look(when);
    say(`${when}: ${wrong.join('; ') || 'sound'}`);
  };
  await judge('declared');
  await must(request(a, 'POST', '/v1/admin/objects/dossier/eu%2Fann/move', { body: '{"home":"d"}', timeout: 70000 }));
  await judge('moved inside');

  const places = [path.join(tmp, 'backup'), ...['eu', 'us'].map(it => `--place-of=${it}=${path.join(tmp, it)}`)];
  const run = async (...args) => { const it = command(...args, '--url', urlOf(b)); if (await it.ended !== 0) throw new Error(it.lastLine); };
  await run('backup', ...places);
  const backedUp = search(marks, [places[0], path.join(tmp, 'us')]);
  if (backedUp.size) wrong.push(`in the backup: ${listed(backedUp)}`);
  for (const { yjs } of [eu, us]) yjs.provider.destroy();
  for (const node of cluster.nodes) { await node.kill(); node.wipe(); }
  for (const node of cluster.nodes) node.start({ flags: [...cluster.flags, '--await-restore'] });
  await until(90, async () => /restore/.test((await request(b, 'GET', '/readyz', { timeout: 2000 })).text), 'the new cluster');
  await run('init');
  for (const each of declare()) if (await each.ended !== 0) throw new Error(each.lastLine);
  await run('restore', ...places, '--replace');
  await judge('restored');
  if (wrong.length) defect(wrong.join('; '));
  return 'all stayed inside, and applied once';
});
