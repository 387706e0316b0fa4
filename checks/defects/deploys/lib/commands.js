// Adds to the common library: an operator's commands, and code that is built from a text.
const fs = require('fs'), path = require('path'), run = require('util').promisify(require('child_process').execFile);
const common = require('../../lib'), { command, urlOf } = require('../../lib/backups'), { tmp, say } = common;

const QUICK = ['--partitions=1', '--warm-up=false', '--accept-unsigned-deploys'];

/** Runs a command of ./tenure against a node. After `seconds` it gives the status 'running'. */
async function operate(node, args, seconds = 120) {
  const running = command(...args, '--url', urlOf(node));
  let timer;
  const status = await Promise.race([running.ended, new Promise(resolve => timer = setTimeout(resolve, seconds * 1000, 'running'))]);
  clearTimeout(timer);
  say(`${args.map(it => path.isAbsolute(it) ? path.basename(it) : it).join(' ')}: ${status}: ${running.lastLine.slice(0, 300)}`);
  return { status, output: running.output, lastLine: running.lastLine };
}

async function mustOperate(node, args, seconds) {
  const result = await operate(node, args, seconds);
  if (result.status !== 0) throw new Error(`${args[0]} gave ${result.status}: ${result.output.slice(-600)}`);
  return result;
}

/** Builds a TypeScript project that has only this source, and gives its bundle. */
async function bundle(source, tools = 'typescript') {
  const folder = fs.mkdtempSync(path.join(tmp, 'project-'));
  fs.mkdirSync(`${folder}/src`);
  fs.writeFileSync(`${folder}/src/index.ts`, source);
  fs.writeFileSync(`${folder}/package.json`, '{"type": "module"}');
  fs.writeFileSync(`${folder}/tsconfig.json`, JSON.stringify({ extends: path.resolve(tools, 'tsconfig.project.json'), include: ['src'] }));
  await run(`${tools}/build-project`, [folder]).catch(error => { throw new Error(`the build failed: ${error.stdout}${error.stderr}`); });
  return `${folder}/dist/objects.zip`;
}

function javaJar(name, text, tree) {
  const file = path.join(fs.mkdtempSync(`${tmp}/src-`), `${name}.java`);
  fs.writeFileSync(file, `import io.tenure.api.*; import java.util.*; import java.time.*;\n${text}`);
  return common.jar(file, tree);
}

module.exports = { ...common, QUICK, operate, mustOperate, bundle, javaJar, command, urlOf };
