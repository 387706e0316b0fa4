// Happens: a new jar adds `val area = w * h` to a stored Kotlin class whose constructor has defaults. A stored 3 x 4 plot is read with area 1, and the next write saves that.
// Should: area is 12, or "the stored value is refused if its members do not say what to give the primary constructor". (With --control the parameters have no defaults.)
const fs = require('fs'), os = require('os'), run = require('util').promisify(require('child_process').execFile);
const { check, defect, control, tmp, say, Cluster, THREE_NODES, write, must, show } = require('./lib'), { admitRefused } = require('../lib/shapes');

const BIN = `${process.env.JDK25 ?? '/usr/lib/jvm/temurin-25-jdk-amd64'}/bin`, M2 = `${os.homedir()}/.m2/repository/org/jetbrains`;
const kotlin = (name, version = '2.4.21') => `${M2}/kotlin/kotlin-${name}/${version}/kotlin-${name}-${version}.jar`;
const COMPILER = [...['compiler-embeddable', 'stdlib', 'script-runtime', 'daemon-embeddable', 'build-tools-api'].map(it => kotlin(it)), kotlin('reflect', '1.6.10'),
  `${M2}/annotations/13.0/*`, `${M2}/kotlinx/kotlinx-coroutines-core-jvm/1.8.0/*`].join(':');

async function build(name, hasArea) {
  const api = fs.readdirSync('server/target/lib').filter(it => it.startsWith("tenure-api")).map(it => `server/target/lib/${it}`), one = control ? '' : ' = 1';
  fs.writeFileSync(`${tmp}/${name}.kt`, `import io.tenure.api.*
    class Plot(var owner: String, w: Int${one}, h: Int${one}) {
      val width = w
      val height = h
      ${hasArea ? 'val area = w * h' : ''}
    }
    class Land : DurableObject() {
      private val plots = map("plots", Plot::class.java)
      fun put() { plots.put("p", Plot("ann", 3, 4)) }
      fun sell(): Plot { val plot = plots.get("p")!!; plot.owner = "bob"; plots.put("p", plot); return plot }
    }`.replace('fun sell(): Plot', 'fun sell(): String').replace('return plot', `return "\${plot.width} x \${plot.height} = ${hasArea ? '${plot.area}' : '?'}"`));
  await run(`${BIN}/java`, ['-XX:TieredStopAtLevel=1', '-cp', COMPILER, 'org.jetbrains.kotlin.cli.jvm.K2JVMCompiler', '-no-stdlib', '-no-reflect', '-java-parameters',
    '-cp', [kotlin('stdlib'), ...api].join(':'), '-d', `${tmp}/${name}.jar`, `${tmp}/${name}.kt`]);
  return [`${tmp}/${name}.jar`, kotlin('stdlib')];
}

check(async () => {
  const [first, second] = await Promise.all([build('first', false), build('second', true)]);
  const { a, nodes } = await Cluster.start(THREE_NODES, { apps: first });
  for (const name of 'xyz') await must(write(a, `land/${name}/put`));
  await Promise.all(nodes.map(node => node.kill('SIGTERM')));
  await admitRefused(a, nodes.map(node => node.start({ apps: second })), control ? [] : ['land.plots']);
  const answers = await Promise.all([...'xyz'].map(name => write(a, `land/${name}/sell`)));
  answers.forEach(it => say(`${show(it)} ${it.body?.detail ?? ''}`));
  if (answers.some(it => it.status === 200 && it.body !== '3 x 4 = 12')) defect(`a stored plot was read and saved as ${answers[0].body}`);
  if (answers.some(it => ![200, 500].includes(it.status))) throw new Error('no final answer');
  return 'the plots were right, or refused';
});
