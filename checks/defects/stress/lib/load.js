// A load that keeps tens of thousands of calls in flight on little CPU, and a view of what the nodes do meanwhile.
const fs = require('fs'), net = require('net'), { execFile } = require('child_process');
const { sleep, say, newKey, request } = require('../../lib');

const STREAMS = 250;
const field = (index, value) => (index < 15 ? String.fromCharCode(index) : String.fromCharCode(15, index - 15)) + String.fromCharCode(value.length) + value;
const named = (name, value) => `\0${String.fromCharCode(name.length)}${name}${String.fromCharCode(value.length)}${value}`;
const int32 = n => String.fromCharCode(n >>> 24, n >>> 16 & 255, n >>> 8 & 255, n & 255);
const frame = (type, flags, stream, payload) => int32(payload.length).slice(1) + String.fromCharCode(type, flags) + int32(stream) + payload;

/** One HTTP/2 connection that reads all its answers. It looks only at bodies, since an error's has a `code`. */
class Wire {
  open = new Map();
  constructor(node) { this.node = node; this.#dial(); }

  #dial() {
    let rest = Buffer.alloc(0);
    this.next = 1;
    this.out = '';
    const tcp = this.tcp = net.connect({ port: this.node.http, host: '127.0.0.1', noDelay: true }).on('error', () => {});
    tcp.on('close', () => { this.tcp = null; for (const id of Array.from(this.open.keys())) this.#end(id, 'closed'); });
    this.#send('PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n' + frame(4, 0, 0, '') + frame(8, 0, 0, int32(2 ** 31 - 70000)));
    tcp.on('data', data => {
      const all = rest.length ? Buffer.concat([rest, data]) : data;
      let at = 0;
      for (let end; at + 9 <= all.length && (end = at + 9 + all.readUIntBE(at, 3)) <= all.length; at = end) {
        const type = all[at + 3], flags = all[at + 4], id = all.readUInt32BE(at + 5), call = this.open.get(id);
        if (type === 0 && call) call.text += all.latin1Slice(at + 9, end);
        if (type <= 1 && flags & 1) this.#end(id);
        else if (type === 3) this.#end(id, 'reset');
        else if (type === 4 && !flags) this.#send(frame(4, 1, 0, ''));
        else if (type === 6 && !flags) this.#send(frame(6, 1, 0, all.latin1Slice(at + 9, end)));
      }
      rest = all.subarray(at);
    });
  }

  #end(id, failure) {
    const call = this.open.get(id);
    if (this.open.delete(id)) call.done({ code: failure ?? /"code":"(\w+)"/.exec(call.text)?.[1] ?? 'ok', text: call.text });
  }

  #send(text) {
    if (!this.out) setImmediate(() => { this.tcp?.write(this.out, 'latin1'); this.out = ''; });
    this.out += text;
  }

  post(call, body, key, home) {
    if (!this.tcp) this.#dial();
    const id = (this.next += 2) - 2;
    this.#send(frame(1, 4, id, '\x83\x86' + field(4, `/v1/objects/${call}`) + field(1, '127.0.0.1') + field(31, 'application/json')
      + named('idempotency-key', key) + (home ? named('tenure-home', home) : '')) + frame(0, 1, id, body));
    return new Promise(done => this.open.set(id, { done, text: '' }));
  }
}

/** Writes through one edge. Each is sent again under its key until it is acknowledged, after `pauseMs` with some jitter. */
class Load {
  acked = 0;
  errors = {};
  skipped = 0;
  #free = [];
  #waiting = new Set();
  #seconds = new Map();

  constructor(node, inFlight, { body = '{"by":1}', pauseMs = 1000, home, onAck } = {}) {
    Object.assign(this, { body, pauseMs, home, onAck });
    const wires = Array.from({ length: Math.ceil(inFlight / STREAMS) }, () => new Wire(node));
    for (let i = 0; i < inFlight; i++) this.#free.push(wires[i % wires.length]);
  }

  /** Keeps every place busy, until `count` writes are done or `stop` is called. */
  async flat(name, count = Infinity) {
    let next = 0;
    await Promise.all([...this.#free].map(async wire => { while (next < count && !this.stopped) await this.#write(wire, name(next++)); }));
    return this;
  }

  /** Begins `rate` writes a second, but none while every place is busy. */
  steady(rate, name) {
    let next = 0, due = 0, last = Date.now();
    this.rate = rate;
    const timer = setInterval(() => {
      if (this.stopped) return clearInterval(timer);
      const now = Date.now();
      for (due += (now - last) * this.rate / 1000, last = now; due >= 1; due--) {
        const wire = this.#free.pop();
        if (wire) this.#write(wire, name(next++)).then(() => this.#free.push(wire)); else this.skipped++;
      }
    }, 4);
    return this;
  }

  stop() { this.stopped = true; }
  get open() { return this.#waiting.size; }

  async #write(wire, call) {
    const write = { began: Date.now() }, key = newKey();
    this.#waiting.add(write);
    while (!this.stopped) {
      const { code, text } = await wire.post(call, this.body, key, this.home);
      if (code === 'ok') {
        const now = Date.now(), second = Math.floor(now / 1000);
        this.acked++;
        this.#seconds.set(second, Math.max(this.#seconds.get(second) ?? 0, now - write.began));
        this.onAck?.(call, text, write.began);
        break;
      }
      const why = `${code} ${/"(?:detail|message)":"([^"]{0,60})/.exec(text)?.[1] ?? ''}`;
      this.errors[why] = (this.errors[why] ?? 0) + 1;
      if (text.includes('"retryable":false')) throw new Error(`${call} got ${text}`);
      await sleep(this.pauseMs * (1 + Math.random() / 2));
    }
    this.#waiting.delete(write);
  }

  /** The longest wait in seconds of a write that was acknowledged after `since`, or still waits. */
  longest(since = 0) {
    const [oldest] = this.#waiting, waits = [...this.#seconds].filter(([second]) => second * 1000 >= since - 500).map(([, ms]) => ms);
    return Math.round(Math.max(oldest ? Date.now() - oldest.began : 0, ...waits) / 100) / 10;
  }

  /** What happened since this was last asked. */
  news(since) {
    const text = `${Math.round((this.acked - (this.told ?? 0)) * 1000 / (Date.now() - since))}/s, ${this.open} open, longest ${this.longest(since)} s`
      + (Object.keys(this.errors).length ? ` ${JSON.stringify(this.errors)}` : '');
    this.told = this.acked;
    this.errors = {};
    return text;
  }
}

const ticks = file => { try { const f = fs.readFileSync(file, 'utf8').split(') ')[1].split(' '); return +f[11] + +f[12]; } catch { return 0; } };

async function metrics(node) {
  const all = {};
  for (const [, name, value] of (await request(node, 'GET', '/metrics', { timeout: 1500 })).text.matchAll(/^tenure_(\w+?)(?:_total)?(?:\{.*\})? (\S+)$/gm)) all[name] = (all[name] ?? 0) + +value;
  return all;
}

const COUNTERS = ['edge_calls', 'edge_shed', 'edge_retries', 'edge_redirects', 'host_claims', 'host_commits', 'host_loads', 'host_key_lookups', 'host_refusals', 'host_calls_expired', 'host_handovers', 'host_shares_contested', 'net_sent_frames'];
const TOTALS = ['host_activations', 'host_calls_held', 'host_tenancies_lost', 'store_terms', 'store_replicas_leading'];

/** Prints every `step` seconds what the loads got, each node's cores, and its counters a second. With THREADS=1 also its busiest threads. */
async function watch(seconds, loads, nodes, step = 5) {
  for (const end = Date.now() + seconds * 1000 - 300; Date.now() < end;) {
    const since = watch.last ?? Date.now(), cpu = process.cpuUsage();
    await sleep(step * 1000 - Math.min(1500, Date.now() - since));
    const { user, system } = process.cpuUsage(cpu), news = Object.entries(loads).map(([name, load]) => `${name}: ${load.news ? load.news(since) : load.summary(since)}`);
    say(`${news.join('; ')}; generator ${((user + system) / step / 1e6).toFixed(1)} cores`);
    watch.last = Date.now();
    for (const line of await Promise.all(nodes.filter(node => node.child && node.alive).map(describe))) say(`    ${line}`);
  }
}

async function describe(node) {
  const { pid } = node.child, now = { pid, at: Date.now(), cpu: ticks(`/proc/${pid}/stat`), threads: {} };
  if (process.env.THREADS) for (const id of fs.readdirSync(`/proc/${pid}/task`)) {
    try {
      const name = fs.readFileSync(`/proc/${pid}/task/${id}/comm`, 'utf8').trim().replace(/^(C[12]|Z).*/, '$1');
      now.threads[name] = (now.threads[name] ?? 0) + ticks(`/proc/${pid}/task/${id}/stat`);
    } catch { /* It has ended. */ }
  }
  const workers = fs.readdirSync(`/proc/${pid}/task`).flatMap(id => { try { return fs.readFileSync(`/proc/${pid}/task/${id}/children`, 'utf8').split(' ').filter(Boolean); } catch { return []; } });
  now.workers = workers.reduce((sum, id) => sum + ticks(`/proc/${id}/stat`), 0);
  now.values = await metrics(node);
  const before = node.seen?.pid === pid ? node.seen : now, passed = Math.max(1, now.at - before.at) / 1000, short = name => name.replace(/^(host|edge|store|net_sent)_/, '');
  node.seen = now;
  const rates = COUNTERS.map(name => [name, Math.round((now.values[name] - before.values[name]) / passed)]).filter(([, n]) => n).map(([name, n]) => `${short(name)} ${n}/s`);
  const threads = Object.entries(now.threads).map(([name, n]) => [name, Math.round((n - (before.threads[name] ?? 0)) / passed)]).filter(([, n]) => n >= 5).sort((x, y) => y[1] - x[1]).slice(0, 6);
  return `${node.id} ${((now.cpu - before.cpu) / passed / 100).toFixed(2)} cores`
    + (workers.length ? `, and ${((now.workers - before.workers) / passed / 100).toFixed(2)} in ${workers.length} Node processes: ` : ': ')
    + [...rates, ...TOTALS.filter(name => now.values[name]).map(name => `${short(name)} ${now.values[name]}`)].join(', ') + threads.map(([name, n]) => ` [${name} ${n}%]`).join('');
}

/** How often a node's log has a line that matches. */
const logged = (node, pattern) => fs.readFileSync(`${node.data}.log`, 'utf8').split('\n').filter(line => pattern.test(line)).length;

module.exports = { Load, Wire, watch, metrics, logged };

/** How many live instances a node has of each class that matches. Needs `jcmd`, which lies beside the node's `java`. */
module.exports.instances = (node, pattern) => new Promise(resolve => execFile(fs.readlinkSync(`/proc/${node.child.pid}/exe`).replace(/java$/, 'jcmd'),
  [String(node.child.pid), 'GC.class_histogram'], { maxBuffer: 1 << 26, timeout: 30000 }, (_, text) => resolve([...text.matchAll(/^ *\d+: +(\d+) +\d+ +(\S+)/gm)]
    .filter(([, , name]) => pattern.test(name)).map(([, count, name]) => `${name.replace(/.*\./, '')} ${count}`).join(', '))));
