// Further loads, which --features names. Each has clients, a judge of their lines in the record, and ways to spoil those lines.
const { sleep, v7, until, request } = require('../wire');
const FEATURES = { deeds: require('./deeds'), rooms: require('./rooms'), imports: require('./imports'), whispers: require('./whispers') };
const chosen = options => (options.features ?? '').split(',').filter(Boolean);

/** What the clients of one feature work with. */
class Client {
  #count = 0;

  constructor(name, o, load, record, d) { Object.assign(this, { o, load, d, record: (is, line) => record({ k: name, is, ...line }) }); }

  number() { return ++this.#count; }

  /** Repeats a request until its answer is final, and now and then hangs up early. `headers` may be a function. */
  async insist(method, path, body, { headers = method === 'GET' ? {} : { 'Idempotency-Key': v7() }, isAnonymous } = {}) {
    let answer;
    await until(150, async () => {
      const timeout = this.d.chance(0.05) ? this.d.pick([20, 100]) : undefined;
      answer = await request(this.load.edge().http, method, path, { body: JSON.stringify(body), headers: typeof headers === 'function' ? headers() : headers, timeout, isAnonymous });
      return answer.status && !answer.body?.retryable;
    });
    return answer;
  }

  move(to) { return request(this.load.edge().http, 'POST', `/v1/admin/objects/${to}/move`, { body: JSON.stringify({ home: this.d.pick(this.load.cluster.regions) }) }); }

  /** Repeats a step for as long as the load runs, with pauses of up to so many ms. */
  async repeat(mostMs, step) { for (; this.load.running; await sleep(this.d.between(0, mostMs))) await step(); }
}

/** Ends once the load has stopped and each feature has taken its last reading. */
const runFeatures = (o, load, record, d) => Promise.all(chosen(o).map(name => FEATURES[name].run(new Client(name, o, load, record, d))));

/** A feature that has not exercised what it lists under `needs` has shown nothing, which is a breach too. */
function judgeFeatures(lines, bad, count) {
  for (const name of chosen(lines[0])) {
    const counted = new Set(), { judge, needs } = FEATURES[name];
    judge(lines.filter(l => l.k === name), { bad, count: what => { counted.add(what); count(`${name}: ${what}`); }, all: lines });
    for (const what of needs.filter(it => !counted.has(it))) bad('-', `${name} has not exercised: ${what}`, {});
  }
}

/** For spoil.js: by the words of a breach, a function that returns a record with that breach. */
const featureSpoils = (lines, edit) => Object.assign({}, ...chosen(lines[0]).map(name =>
  FEATURES[name].spoils(lines.filter(l => l.k === name), (test, change) => edit(l => l.k === name && test(l), change), lines)));

module.exports = { runFeatures, judgeFeatures, featureSpoils };
