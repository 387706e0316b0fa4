// Code whose shapes the cluster refuses. A script that is about the reader of values goes on past that, on the operator's word.
const run = require('util').promisify(require('child_process').execFile);
const { defect, say, until } = require('./check');
const { request } = require('./client');

const UNCERTAIN = 'the meaning of stored values would not be certain';
const deploy = (edge, ...args) => run('./tenure', ['deploy', ...args, '--url', `http://127.0.0.1:${edge.http}`]);
const adviceIn = refusal => /--forget '([^']+)'/.exec(refusal)?.[1];

/** Demands that a deploy is refused for its shapes, and gives the refusal. */
async function refusedDeploy(edge, ...args) {
  const refusal = await deploy(edge, ...args).then(() => '', failure => `${failure.stdout}${failure.stderr}`);
  if (!refusal) defect('a deploy was accepted, although the meaning of stored values is not certain');
  if (!refusal.includes(UNCERTAIN)) throw new Error(refusal);
  return refusal;
}

/** Waits until hosts that have just been started are ready or have ended, and forgets each field that their /readyz names. Gives those fields. */
async function forgetUntilSettled(edge, hosts) {
  const forgotten = new Set();
  for (const host of hosts) {
    await until(90, async () => {
      if (!host.alive) return true;
      const { status, text = '' } = await request(host, 'GET', '/readyz', { timeout: 2000 }), field = text.includes(UNCERTAIN) && adviceIn(text);
      if (field && !forgotten.has(field)) {
        say(`${host.id} is not ready: ${text.replace(/\s+/g, ' ')}`);
        await deploy(edge, '--forget', field);
        forgotten.add(field);
      }
      return status === 200;
    }, `${host.id} to be ready`);
  }
  return [...forgotten];
}

/** Demands that these hosts, which have just been started, are refused for these fields. Then lets them in. */
async function admitRefused(edge, hosts, fields) {
  const forgotten = await forgetUntilSettled(edge, hosts), missed = fields.filter(field => !forgotten.includes(field));
  await Promise.all(hosts.map(host => host.ready()));
  if (missed.length) defect(`the new code was let in, although the meaning of ${missed.join(' and ')} is not certain`);
}

module.exports = { refusedDeploy, forgetUntilSettled, admitRefused };
