// Exports one object, edits its line as docs/changes.md says, and imports that under another name.
const fs = require('fs');
const { control, tmp, start, write, read, must, ARCHIVE, mustRun, tenure, at } = require('.');

/** Each value's `owner` is changed, and its `stored` removed. With --control the values stay as they are. */
async function importEdited(app, type) {
  const { a } = await start(app);
  await must(write(a, `${type}/original/fill`));
  await mustRun('export', ARCHIVE, `${tmp}/out`, `--type=${type}`);
  let line = fs.readFileSync(`${tmp}/out/objects.jsonl`, 'utf8').replace('/original', '/copy');
  if (!control) line = line.replaceAll('"ann"', '"anne"').replace(/,"stored":"[^"]*"/g, '');
  fs.writeFileSync(`${tmp}/in.jsonl`, line);
  const imported = await tenure('import', `${tmp}/in.jsonl`, at(a));
  return { a, refusal: imported.status !== 0 && imported.lastLine, both: method => Promise.all(['original', 'copy'].map(name => read(a, `${type}/${name}/${method}`))) };
}

module.exports = { importEdited };
