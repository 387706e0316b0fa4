// Adds to the common library: builds of this folder's types, deploys, raw sockets and editors.
// TREE names another built release to run, and TS_TOOLS another release's folder typescript/.
const fs = require('fs'), path = require('path'), { execFile } = require('child_process'), { once } = require('events');
const common = require('../../lib'), { npm } = require('../../lib/yjs'), security = require('../../lib/secured');

const tree = process.env.TREE ?? '.';
const source = name => fs.readFileSync(path.resolve(__dirname, '../types', name), 'utf8');
const run = (program, args) => new Promise(resolve => common.children.push(execFile(program, args,
  (error, out, err) => resolve({ status: error ? error.code ?? 1 : 0, output: `${out}${err}`.trim() }))));

/** Builds a project whose src/index.ts has this text, and gives its zip. */
async function build(text, tools = process.env.TS_TOOLS ?? 'typescript') {
  const folder = fs.mkdtempSync(path.join(common.tmp, 'project-'));
  fs.mkdirSync(`${folder}/src`);
  fs.writeFileSync(`${folder}/src/index.ts`, text);
  fs.symlinkSync(path.resolve(tools, 'node_modules'), `${folder}/node_modules`);
  fs.writeFileSync(`${folder}/package.json`, '{"type": "module"}');
  fs.writeFileSync(`${folder}/tsconfig.json`, JSON.stringify({ extends: path.resolve(tools, 'tsconfig.project.json'), include: ['src'] }));
  const { status, output } = await run(`${tools}/build-project`, [folder]);
  if (status) throw new Error(`the build refused it: ${output.slice(0, 1500)}`);
  return `${folder}/dist/objects.zip`;
}

/** Compiles the text of one public class. */
function jar(text) {
  const file = `${fs.mkdtempSync(path.join(common.tmp, 'java-'))}/${/public (?:final )?class (\w+)/.exec(text)[1]}.java`;
  fs.writeFileSync(file, text);
  return common.jar(file, tree);
}

const SMALL = { tree, heap: '768m', flags: ['--warm-up=false', '--accept-unsigned-deploys'] };
const deploy = (node, ...args) => run(`${tree}/tenure`, ['deploy', ...args, '--url', `http://127.0.0.1:${node.http}`]);

/** `closed` gets the code, and `got` the messages. */
async function raw(node, object, headers) {
  const socket = Object.assign(new (npm('ws'))(`ws://127.0.0.1:${node.http}/v1/raw/${object}`, { headers }), { got: [] });
  await once(socket.on('close', code => socket.closed = code).on('message', data => socket.got.push(String(data))), 'open');
  return socket;
}

/** An unmodified y-websocket client, once it has the document. */
async function editor(node, type, room, params = {}) {
  const doc = new (npm('yjs').Doc)(), closes = [];
  const provider = new (npm('y-websocket').WebsocketProvider)(`ws://127.0.0.1:${node.http}/v1/yjs/${type}`, room, doc, { WebSocketPolyfill: npm('ws'), disableBc: true, params });
  provider.on('connection-close', event => event && closes.push(event.code));
  await common.until(40, () => provider.synced, 'an editor to get the document');
  return { doc, text: doc.getText('text'), provider, closes };
}

module.exports = { ...common, ...require('../../lib/history'), ...security, npm, source, run, build, jar, deploy, raw, editor, SMALL };
