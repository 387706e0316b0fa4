// The harness for TypeScript, and a Kotlin compiler from the local Maven repository.
const fs = require('fs'), os = require('os'), path = require('path'), exec = require('util').promisify(require('child_process').execFile);
const common = require('../../typescript/lib'), { tmp } = common, { admitRefused } = require('../../lib/shapes');

const BIN = `${process.env.JDK25 ?? '/usr/lib/jvm/temurin-25-jdk-amd64'}/bin`, M2 = `${os.homedir()}/.m2/repository/org/jetbrains`;
const kotlin = (name, version = '2.4.21') => `${M2}/kotlin/kotlin-${name}/${version}/kotlin-${name}-${version}.jar`;
const COMPILER = [...['compiler-embeddable', 'stdlib', 'script-runtime', 'daemon-embeddable', 'build-tools-api'].map(it => kotlin(it)), kotlin('reflect', '1.6.10'),
  `${M2}/annotations/13.0/*`, `${M2}/kotlinx/kotlinx-coroutines-core-jvm/1.8.0/*`].join(':');

/** Gives the jar and Kotlin's library. */
async function kotlinJars(name, source) {
  const api = fs.readdirSync('server/target/lib').filter(it => it.startsWith('tenure-api')).map(it => `server/target/lib/${it}`);
  fs.mkdirSync(`${tmp}/${name}`);
  fs.writeFileSync(`${tmp}/${name}/App.kt`, `import io.tenure.api.*\n${source}`);
  await exec(`${BIN}/java`, ['-XX:TieredStopAtLevel=1', '-cp', COMPILER, 'org.jetbrains.kotlin.cli.jvm.K2JVMCompiler', '-no-stdlib', '-no-reflect', '-nowarn', '-java-parameters', '-jvm-target', '25',
    '-cp', [kotlin('stdlib'), ...api].join(':'), '-d', `${tmp}/${name}.jar`, `${tmp}/${name}/App.kt`]);
  return [`${tmp}/${name}.jar`, kotlin('stdlib')];
}

/** Stops every node in good order, and starts it with these jars. */
async function restartWith({ nodes }, apps) {
  await Promise.all(nodes.map(node => node.kill('SIGTERM')));
  await Promise.all(nodes.map(node => node.start({ apps }).ready()));
}

/** The same, where the hosts must be refused until these fields are forgotten. */
async function restartPastRefusal({ nodes }, apps, fields) {
  await Promise.all(nodes.map(node => node.kill('SIGTERM')));
  await admitRefused(nodes[0], nodes.map(node => node.start({ apps })), fields);
}

/** The TypeScript client, built from its source. */
function client() {
  const { npm } = require('../../clients/lib/packages'), module = { exports: {} };
  globalThis.WebSocket ??= npm('ws');
  const { outputFiles } = npm('esbuild').buildSync({ entryPoints: [path.resolve('clients/typescript/src/index.ts')], bundle: true, write: false, format: 'cjs', platform: 'node', external: ['ws'] });
  new Function('module', 'require', outputFiles[0].text)(module, npm);
  return module.exports;
}

module.exports = { ...common, kotlinJars, restartWith, restartPastRefusal, client };
