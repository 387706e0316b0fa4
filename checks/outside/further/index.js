// Further faults and requests, for `run.js --further`. They run beside the usual load, whose record is judged as always.
// What only they can see, they judge on the spot with `expect`, which also goes into the record.
const fs = require('fs'), path = require('path'), run = require('util').promisify(require('child_process').execFile);
const { now, sleep, file } = require('../util'), { uuid7 } = require('../client'), { REGIONS } = require('../cluster');

const PARTS = ['disks', 'membership', 'hostile', 'objects', 'sockets', 'yjs', 'jars', 'operator', 'clients', 'certificates', 'credentials', 'storage', 'machines', 'churn', 'placement', 'reads', 'raw', 'streams', 'archive'];

async function findJdk() {
  const { stderr } = await run('./tenure', ['node', '--help'], { env: { ...process.env, JDK_JAVA_OPTIONS: '-XshowSettings:properties' } });
  return /java\.home = (.*)/.exec(stderr)[1];
}

async function buildJar(jdk, dir, name, source) {
  const classes = `${dir}/classes-${name}`;
  await run(`${jdk}/bin/javac`, ['-parameters', '-cp', 'server/target/lib/*', '-d', classes, path.join(__dirname, 'types', source)]);
  await run(`${jdk}/bin/jar`, ['--create', '--file', `${dir}/${name}.jar`, '-C', classes, '.']);
}

/** A node of every role for each region, which is not started yet. It has no relay, so cuts do not apply to the connections that it accepts. */
function sparesOf(cluster) {
  const [first] = cluster.nodes;
  return REGIONS.map((region, i) => {
    const port = first.port + 3 * (cluster.nodes.length + i), id = `${region}2`;
    return Object.assign(new first.constructor(), { id, region, roles: first.roles, cluster, port, advertised: port, http: port + 1, data: `${cluster.dir}/${id}` });
  });
}

module.exports = async (cluster, load, say) => {
  const { client, dir, options } = cluster, verdicts = new Map(), spares = sparesOf(cluster);
  if (options.layout !== 'together') throw new Error('--further needs --layout together');
  const jdk = await findJdk(), sources = { sundry: 'Sundry.java', tape: 'Tape.java', box: 'Box.java', saga: 'Saga.java', exchange: 'Exchange.java', spring: 'Spring.java', old: 'old/Profile.java', new: 'new/Profile.java' };
  await Promise.all(Object.entries(sources).map(([name, source]) => buildJar(jdk, dir, name, source)));
  fs.copyFileSync(`${dir}/old.jar`, `${dir}/profile.jar`);
  options['node-option'] = [...options['node-option'], '--app', `${dir}/sundry.jar`, '--app', `${dir}/tape.jar`, '--app', `${dir}/box.jar`, '--app', `${dir}/saga.jar`, '--app', `${dir}/exchange.jar`, '--app', `${dir}/spring.jar`, '--app', `${dir}/profile.jar`];
  if (options.faults.includes('history')) options['node-option'].push('--archive', cluster.archive = `${dir}/archive`);

  function expect(promise, ok, evidence) {
    file(verdicts, promise, ok ? null : evidence);
    client.record('expect', { promise, ok: Boolean(ok), evidence: ok ? undefined : evidence });
  }

  /** One attempt at `TYPE/NAME/METHOD`. With no `args` it is a GET. */
  const attempt = (edge, what, args, { key = uuid7(), token } = {}) => client.request(edge, args ? 'POST' : 'GET', `/v1/objects/${what}`,
    { body: args, token, headers: args && { 'Idempotency-Key': key }, about: { further: what } });

  /** Sends it under one key, through any edge, until the answer is final. `unsure` says that an earlier attempt may have had an effect. */
  async function call(what, args, { key = uuid7(), token } = {}) {
    for (let unsure = false, end = now() + 120000; ; await sleep(200)) {
      const answer = await attempt(load.dice.pick(cluster.edges), what, args, { key, token });
      if (answer.status && !answer.body?.retryable || now() > end) return { ...answer, unsure };
      unsure ||= answer.error !== 'ECONNREFUSED' && answer.body?.applied !== 'no';
    }
  }

  /** Runs `./tenure COMMAND` against one node. */
  async function operate(node, ...args) {
    const { code = 0, stdout, stderr } = await run('./tenure', [...args, '--url', `${options.secure ? 'https' : 'http'}://127.0.0.1:${node.http}`, ...cluster.adminFlags ?? []],
      { timeout: 180000 }).catch(error => error);
    return { code, output: (stdout + stderr).slice(-600) };
  }

  /** Runs `job` over and over, `width` at a time, until `faults` has ended. */
  async function during(faults, width, job) {
    let over = false;
    await Promise.all([faults.finally(() => over = true), ...Array.from({ length: width }, async (_, i) => { while (!over) await job(i); })]);
  }

  function faults(dice) {
    const ids = list => list.map(node => node.id).join();
    const tools = { cluster, client, load, dice, say, jdk, spares, expect, attempt, call, operate, during, show: value => JSON.stringify(value)?.slice(0, 300),
      usual: require('../faults')(cluster, load, dice, say),
      seconds: count => sleep(1000 * count),
      kill(...list) { say(`kill -9 ${ids(list)}`); return Promise.all(list.map(node => node.kill())); },
      start(...list) { say(`start ${ids(list)}`); return Promise.all(list.map(node => node.start())); } };
    return Object.assign({}, ...PARTS.map(part => require(`./${part}`)(tools)));
  }

  /** Prints the verdicts, and gives the exit code. */
  function report() {
    const broken = [];
    console.log('\nJudged by the further faults themselves:');
    for (const [promise, list] of [...verdicts].sort((a, b) => a[0] - b[0])) {
      const breaches = list.filter(evidence => evidence !== null);
      console.log(`${String(promise).padStart(2)} ${breaches.length ? `BROKEN ${breaches.length} of ${list.length}` : `kept, ${list.length} checks`}`);
      for (const evidence of breaches.slice(0, 6)) console.log(`     ${evidence}`);
      if (breaches.length) broken.push(promise);
    }
    console.log(broken.length ? `BROKEN: ${broken.join(', ')}` : 'ok');
    return broken.length ? 1 : 0;
  }

  return { spares, faults, report };
};
