// Adds to the common library: building a TypeScript project from this folder's types/.
const fs = require('fs'), path = require('path'), { execFile } = require('child_process');
const common = require('../../lib');

const source = name => path.resolve(__dirname, '../types', name);

/** Runs a program to its end. Never rejects. */
const run = (program, args, options) => new Promise(resolve => common.children.push(execFile(program, args, options,
  (error, out, err) => resolve({ status: error ? error.code ?? 1 : 0, output: `${out}${err}`.trim() }))));

/** Builds a project whose src/index.ts is the given file of types/, and gives its zip. It may import the packages in `modules`. */
async function build(name, { edit = text => text, modules = 'typescript/node_modules' } = {}) {
  const tools = await run('typescript/build-project', []);
  if (tools.status) throw new Error(`cannot build the package tenure-objects: ${tools.output.slice(-300)}`);
  const folder = fs.mkdtempSync(path.join(common.tmp, 'project-'));
  fs.mkdirSync(`${folder}/src`);
  fs.writeFileSync(`${folder}/src/index.ts`, edit(fs.readFileSync(source(name), 'utf8')));
  fs.symlinkSync(path.resolve(modules), `${folder}/node_modules`);
  fs.writeFileSync(`${folder}/package.json`, '{"type": "module"}');
  fs.writeFileSync(`${folder}/tsconfig.json`, JSON.stringify({ extends: path.resolve('typescript/tsconfig.project.json'), include: ['src'] }));
  const { status, output } = await run('typescript/build-project', [folder]);
  if (status) throw new Error(`the build refused ${name}: ${output.slice(0, 1500)}`);
  return `${folder}/dist/objects.zip`;
}

/** Options for a cluster that starts quickly. */
const SMALL = { heap: '512m', flags: ['--warm-up=false'] };

module.exports = { ...common, SMALL, source, run, build, jar: name => common.jar(source(name)) };

/** The next version of a source: it lacks the lines that end in "// removed". */
const withoutRemoved = text => text.replace(/^.*\/\/ removed\n/gm, '');

/** The jar of an edited copy of a source. */
function editedJar(name, edit) {
  const copy = path.join(fs.mkdtempSync(path.join(common.tmp, 'source-')), name);
  fs.writeFileSync(copy, edit(fs.readFileSync(source(name), 'utf8')));
  return common.jar(copy);
}

const DEPLOYABLE = { ...SMALL, flags: [...SMALL.flags, '--accept-unsigned-deploys'] };
const deploy = (node, ...args) => run('./tenure', ['deploy', ...args, '--url', `http://127.0.0.1:${node.http}`]);

Object.assign(module.exports, { withoutRemoved, editedJar, DEPLOYABLE, deploy });

/** A version of Wallet.java. */
module.exports.wallet = words => editedJar('Wallet.java', text => text.replace(/FORMER|MEMBERS|MIGRATION|VALUES/g, word => words[word] ?? ''));
