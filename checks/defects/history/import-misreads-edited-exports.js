// Happens: an import refuses a byte-order mark, drops a repeated key, takes a misspelt type, and names the wrong line for a byte that is not UTF-8. It also gets an export as it is, without `stored`, and with its database edited.
// Should: each object is then as its line says, or that line is refused by its number. Nothing is dropped or changed without a word.
const { execFileSync } = require('child_process'), fs = require('fs');
const { check, defect, tmp, sleep, until, THREE_NODES, Cluster, jar, write, read, must, show } = require('../lib');
const { ARCHIVE, FLAGS, tenure, moment, exportOf, at } = require('../lib/history');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: [...FLAGS, `--archive=${ARCHIVE}`], apps: [await jar('Till.java'), await jar('Sampler.java')], heap: '512m' }), wrong = [];
  const cells = await must(write(a, 'sampler/c/fill'));
  for (let i = 0; i < 30; i++) await must(write(a, 'till/t/note'));
  const time = await moment(), { folder } = await exportOf(ARCHIVE), [sampler, till] = fs.readFileSync(`${folder}/objects.jsonl`, 'utf8').split('\n');
  let files = 0;
  const load = (text, ...flags) => { const file = `${folder}/${++files}.jsonl`; fs.writeFileSync(file, text); return tenure('import', file, ...flags, at(a)); };
  const as = (line, name) => `${line.replace(/("object":"\w+)\/\w+/, `$1/${name}`)}\n`;

  await load(as(sampler, 'same') + as(sampler, 'plain').replace(/,"stored":"[^"]*"/g, '') + as(till, 'same') + as(till, 'plain').replace(/("value":\d+),"stored":"[^"]*"/g, '$1'));
  for (const name of ['same', 'plain']) {
    for (const cell of cells) {
      const [original, copy] = await Promise.all(['c', name].map(it => read(a, `sampler/${it}/show?name=${cell}`)));
      // As the page says, JSON that does not fit its field fails when it is read.
      const mayFail = name === 'plain' && ['bits', 'byRecord'].includes(cell);
      if (copy.text !== original.text && !(mayFail && copy.status === 500)) wrong.push(`the ${name} ${cell} ${original.text} reads as ${show(copy)}`);
    }
    await must(write(a, `till/${name}/note`));
    const state = (await read(a, `till/${name}/state`)).text + (await read(a, `till/${name}/notes`)).text;
    if (!/"count":31.*"mapSize":2,"logSize":31.*"rows":20,"last":31/.test(state)) wrong.push(`the ${name} till goes on to ${state}`);
  }

  const edits = { vacuumed: 'DELETE FROM notes WHERE n < 29; VACUUM', logged: 'PRAGMA journal_mode = WAL; DELETE FROM notes WHERE n < 29', plain: 'DELETE FROM notes WHERE n < 29' };
  for (const [name, sql] of Object.entries(edits)) {
    fs.copyFileSync(`${folder}/databases/1.sqlite`, `${folder}/${name}.sqlite`);
    execFileSync('sqlite3', [`${folder}/${name}.sqlite`, sql]);
    if ((await load(as(till, `sql-${name}`).replace('databases/1', name))).status !== 0) continue;
    await write(a, `till/sql-${name}/note`);
    const notes = show(await read(a, `till/sql-${name}/notes`));
    if (notes !== '{"rows":3,"last":31}') wrong.push(`the ${name} database has ${notes}`);
  }

  const line = (name, entries = '{"cell":"count","value":7}', more = '') => `{"object":"till/${name}"${more},"entries":[${entries}]}`;
  const sound = { bom: `\ufeff${line('bom')}\r\n`, crlf: `\r\n${line('crlf')}\r\n\r\n`, 'é 😀': line('é 😀') };
  for (const [name, text] of Object.entries(sound)) {
    const { lastLine } = await load(text);
    if ((await must(read(a, `till/${encodeURIComponent(name)}/state`))).count !== 7) wrong.push(`the file '${name}' is not loaded: ${lastLine}`);
  }
  const unsound = {
    'a key twice': line('k', '{"map":"map","key":"a","value":1},{"map":"map","key":"a","value":2}'),
    'two names': line('m', undefined, ',"object":"till/other"'),
    'two values': line('v', '{"cell":"count","value":1,"value":2}'),
    'no entries': '{"object":"till/empty"}',
    'an object twice': `${line('twice')}\n${line('twice', '{"cell":"count","value":8}')}`,
    'an unknown type': line('u').replace('till', 'tilt'),
    'an unknown home': line('h', undefined, ',"home":"mars"'),
    'a long name': line('n'.repeat(300)),
    'a cut line': line('cut').slice(0, -2),
    'Latin-1': Buffer.from(`${line('first')}\n${line('café')}\n`, 'latin1'),
  };
  for (const [what, text] of Object.entries(unsound)) {
    const { status, output } = await load(text);
    if (status === 0 || !(what === 'Latin-1' ? /line 2/ : /line \d/i).test(output)) wrong.push(`a file with ${what} gets: ${output.trim().split('\n').at(-1)}`);
  }

  await load(line('bell', `{"alarms":[{"name":"bell","at":"${new Date(Date.now() + 6000).toISOString()}"}]}`), '--due-alarms=ring');
  await sleep(8000);
  if (!await until(20, async () => (await exportOf(ARCHIVE, '--type=till')).get('till/bell', 'rung') === 1)) wrong.push('an imported alarm does not ring by itself');
  await must(write(a, 'till/t/note'));
  fs.writeFileSync(`${tmp}/list`, '\ufefftill/t\r\n\r\n');
  const listed = await tenure('restore', ARCHIVE, `--at=${time}`, `--objects-from=${tmp}/list`, at(a));
  if (listed.status !== 0) wrong.push(`a list that was saved on Windows gets: ${listed.lastLine}`);
  if (wrong.length) defect(wrong.join('; '));
  return 'every file was loaded as it is, or refused by its line';
});
