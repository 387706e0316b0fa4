// Builds this folder's types, perhaps after an edit of their text, and edits exports as docs/changes.md says.
const fs = require('fs'), path = require('path'), { execFileSync } = require('child_process');
const common = require('../lib'), history = require('../lib/history');

const source = (name, edit = text => text) => edit(fs.readFileSync(`${__dirname}/types/${name}`, 'utf8'));

function jar(name, edit, tree) {
  const file = `${fs.mkdtempSync(`${common.tmp}/source-`)}/${name}`;
  fs.writeFileSync(file, source(name, edit));
  return common.jar(file, tree);
}

function build(name, edit, tree = '.') {
  const folder = fs.mkdtempSync(`${common.tmp}/project-`);
  fs.mkdirSync(`${folder}/src`);
  fs.writeFileSync(`${folder}/src/index.ts`, source(name, edit));
  fs.writeFileSync(`${folder}/package.json`, '{"type": "module"}');
  fs.writeFileSync(`${folder}/tsconfig.json`, JSON.stringify({ extends: path.resolve(tree, 'typescript/tsconfig.project.json'), include: ['src'] }));
  try {
    for (const args of tree === '.' ? [[], [folder]] : [[folder]]) execFileSync(`${tree}/typescript/build-project`, args, { stdio: 'pipe' });
  } catch (error) {
    throw new Error(`cannot build ${name}: ${error.stdout}${error.stderr}`);
  }
  return `${folder}/dist/objects.zip`;
}

const start = options => common.Cluster.start(common.THREE_NODES,
  { flags: [...history.FLAGS, `--archive=${history.ARCHIVE}`, '--accept-unsigned-deploys'], heap: '512m', ...options });

/** Exports the object, changes "typo" to "mended" and removes `stored` if it `edits`, and imports it under another name. */
async function copy(node, from, to, edits, removedNote) {
  await common.sleep(5000);
  const { folder } = await history.exportOf(history.ARCHIVE);
  let line = fs.readFileSync(`${folder}/objects.jsonl`, 'utf8').split('\n').find(it => it.includes(`"${from}"`)).replace(from, to);
  if (edits) line = line.replace('"typo"', '"mended"').replace(/,"stored":"[^"]*"/g, '');
  if (removedNote) line = line.replace(`,"${removedNote}"`, '');
  common.say(line.slice(line.indexOf('"entries"')));
  fs.writeFileSync(`${folder}/line.jsonl`, `${line}\n`);
  return history.tenure('import', `${folder}/line.jsonl`, history.at(node));
}

module.exports = { ...common, ...history, jar, build, start, copy };
