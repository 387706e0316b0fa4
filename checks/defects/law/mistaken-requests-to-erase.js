// Happens: an operator's list has a mistake. A name that no object has is reported as erased, and a bad line late in a list leaves the first 200 objects erased.
// Should: the command names what it did not find, and a list that is refused erases nothing. Bad declarations are refused, and change nothing.
const fs = require('fs'), path = require('path');
const { check, defect, say, tmp, Cluster, THREE_NODES, request, write, read, must } = require('../lib');
const { command, urlOf } = require('../lib/backups');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions=1', '--warm-up=false'], heap: '512m' }), { a } = cluster, wrong = [];
  const run = async (...args) => {
    const running = command(...args, '--url', urlOf(a)), status = await running.ended;
    say(`${args.join(' ').slice(0, 80)}: ${status}: ${running.output.slice(-400)}`);
    return { status, output: running.output };
  };
  const stays = async () => await must(read(a, 'register/eu%2Fann/get')) === 'text';
  await must(write(a, 'register/eu%2Fann/set', { value: 'text' }));
  for (const name of ['register/eu%2Fann', 'regster/eu/ann']) {
    const { status, output } = await run('erase', name);
    if (status === 0 && await stays() && !output.includes(name)) wrong.push(`erase ${name} says "${/Deleted.*/.exec(output)}" and exits with 0, though there is no such object`);
  }
  const list = path.join(tmp, 'list');
  fs.writeFileSync(list, ['register/eu/ann', ...Array.from({ length: 250 }, (_, i) => `register/p${i}`), `register/${'x'.repeat(300)}`].join('\n'));
  if ((await run('erase', '--from', list, '--no-wait')).status !== 0 && !await stays()) wrong.push('a list that was refused has erased its first objects');

  const bad = [
    ...['{}', '[]', 'null', '', '{"objects":[]}', '{"objects":[1]}', '{"objects":["a"]}', '{"objects":["a/"]}', '{"objects":["/a"]}', '{"objects":[".code/registry"]}', '{"objects":["a/\\ud800"]}']
      .map(body => ['erasures', body]),
    ...['eu?regions=a,b&prefix=x', 'eu?regions=a,a,a&prefix=x', 'eu?regions=a,b,z&prefix=x', 'eu?regions=a,b,c,&prefix=x', 'eu?regions=a,b,c', 'eu?regions=a,b,c&prefix=~', 'eu?regions=a,b,c&prefix=%00',
      'eu?regions=a,b,c&prefix=%ff', 'eu?regions=a,b,c&prefix=%zz', `eu?regions=a,b,c&prefix=${'x'.repeat(65)}`, 'EU?regions=a,b,c&prefix=x', 'eu/extend?regions=a', 'eu/extend?regions=a&prefix=x', '$1?regions=a,b,c&prefix=x']
      .map(query => [`jurisdictions/${query}`]),
  ];
  for (const [what, body] of bad) {
    const { status, text } = await request(a, 'POST', `/v1/admin/${what}`, { body });
    if (status < 400 || status > 499) wrong.push(`${what} ${body ?? ''} gets ${status} ${text}`);
  }
  for (const round of [0, 999]) say(`round ${round}: ${(await cluster.admin('GET', `erasures/${round}`)).text}`);

  // A prefix is for good, so a shell without a locale must not garble it.
  Object.assign(process.env, { LC_ALL: 'C', LANG: 'C' });
  await run('jurisdiction', 'add', 'at', '--regions=a,b,c', '--prefix=österreich"\\/');
  const prefixes = (await must(cluster.admin('GET', 'status'))).jurisdictions.map(it => it.prefix);
  if (prefixes.some(it => it !== 'österreich"\\/')) wrong.push(`the prefixes are ${prefixes}`);
  say((await request(a, 'POST', '/v1/names?jurisdiction=at')).text);
  if (wrong.length) defect(wrong.join('; '));
  return 'each mistake was named, and changed nothing';
});
