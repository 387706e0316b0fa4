// What the scripts of this folder share: a late process, metrics, and rooms whose record is checked.
const path = require('path');
const { sleep, request, newKey, jar } = require('../lib');

const hall = () => jar(path.join(__dirname, 'types/Hall.java'));

/** Lets a node run only for a part of the time, as a CPU quota does. The result ends that. */
function throttle(node, stopMs, runMs) {
  let on = true;
  const done = (async () => { while (on) { node.child.kill('SIGSTOP'); await sleep(stopMs); node.child.kill('SIGCONT'); await sleep(runMs); } })();
  return () => { on = false; return done; };
}

async function metric(node, name) {
  const { text } = await request(node, 'GET', '/metrics');
  return [...text.matchAll(new RegExp(`^tenure_${name}(?:{.*})? (\\S+)`, 'gm'))].reduce((sum, found) => sum + Number(found[1]), 0);
}

/** So many sockets, each of which calls about every `everyMs`. `faults` has whatever breaks a promise. */
class Room {
  waits = []; faults = []; firsts = 0; closes = []; errors = {}; events = new Map(); open = new Map(); results = 0;

  constructor(node, name, sockets, everyMs) {
    this.name = name;
    for (let i = 0; i < sockets; i++) this.#member(node, `${node.id}-${i}`, everyMs);
  }

  async #member(node, who, everyMs) {
    const { socket } = require(path.resolve('checks/defects/record/probes/sites/wire.js'));
    let seq, n = 0, isOpen = true;
    const ws = socket(node.http, `/v1/objects/hall/${this.name}?presence`, frame => {
      if (frame.t === 'hello') seq = frame.seq;
      if (frame.t === 'reset') { this.faults.push('reset'); seq = frame.seq; }
      if (frame.t === 'event') {
        const { data } = frame, text = JSON.stringify(data), known = this.events.get(frame.seq);
        if (frame.seq !== ++seq) { this.faults.push(`event ${frame.seq} in place of ${seq}`); seq = frame.seq; }
        if (known && known !== text) this.faults.push(`two events ${frame.seq}`);
        if (known) return;
        this.events.set(frame.seq, text);
        if (data.who && data.n <= data.before) this.faults.push(`out of order: ${text}`);
        if (data.left?.length) this.faults.push(`${data.left.length} open sockets have left`);
        if (data.first) this.firsts++;
      }
      if (frame.t === 'result' || frame.t === 'error') {
        const began = this.open.get(`${who} ${frame.id}`);
        if (!this.open.delete(`${who} ${frame.id}`)) this.faults.push('an answer that nobody awaits');
        if (frame.t === 'error') return this.errors[frame.error.code] = (this.errors[frame.error.code] ?? 0) + 1;
        const event = this.events.get(frame.value);
        if (event && !event.startsWith(`{"who":"${who}","n":${frame.id},`)) this.faults.push(`the result of ${who} ${frame.id} is ${event}`);
        this.waits.push(performance.now() - began); this.results++;
      }
    }, code => { isOpen = false; this.closes.push(code); });
    for (await sleep(Math.random() * everyMs); isOpen && !this.stopped; await sleep(everyMs * (0.5 + Math.random()))) {
      if (seq === undefined) continue;
      this.open.set(`${who} ${++n}`, performance.now());
      ws.send({ t: 'call', id: n, method: 'say', args: { who, n }, key: newKey() });
    }
  }
}

/** Empties the list. */
function spread(waits) {
  const sorted = waits.splice(0).sort((a, b) => a - b), at = part => Math.round(sorted[Math.floor((sorted.length - 1) * part)]);
  return { median: at(0.5), most: at(1) };
}

module.exports = { hall, throttle, metric, Room, spread };
