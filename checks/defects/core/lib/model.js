// Writers that each own some Bin objects, keep a model of them, and compare every answer with it.
const { randomUUID } = require('crypto');
const { request, newKey, sleep, say, show } = require('../../lib');

const below = n => Math.floor(Math.random() * n), chance = p => Math.random() < p, pick = list => list[below(list.length)];

class Load {
  stats = { writes: 0, reads: 0, repeats: 0, bytes: 0 };
  wrong = [];
  objects = [];
  running = true;
  longestWait = 0;

  /** `large` is the share of turns with values of up to 2 MB. A repeat is sent only within `repeatMs` of its first attempt. */
  constructor(edges, { writers = 12, perWriter = 8, large = 0.01, pause = 10, repeatMs = 600e3, keys = 6000 } = {}) {
    Object.assign(this, { edges, large, pause, repeatMs, keys });
    this.done = Promise.all(Array.from({ length: writers }, (_, w) => this.#write(Array.from({ length: perWriter }, (_, i) => {
      const object = { name: `bin/w${w}-${i}`, home: pick(['a', 'b', 'c']), maps: [new Map(), new Map(), new Map()], turns: 0, note: '', past: [], trail: [] };
      this.objects.push(object);
      return object;
    }))));
  }

  complain(object, what) { object.isBroken = true; this.wrong.push(`${object.name}: ${what}`); say(`WRONG ${object.name}: ${what.slice(0, 500)} after ${object.trail.slice(-4).join(' ').slice(0, 900)}`); }

  async ask(object, method, args, key) {
    for (const began = Date.now(); ; await sleep(100)) {
      const headers = { 'Tenure-Home': object.home, ...key ? { 'Content-Type': 'application/json', 'Idempotency-Key': key } : chance(0.3) ? { 'Tenure-Read': 'quorum' } : {} };
      const edge = pick(this.edges.filter(it => it.alive && !it.isPaused)) ?? this.edges[0], path = `/v1/objects/${object.name}/${method}`;
      const answer = await (key ? request(edge, 'POST', path, { body: JSON.stringify(args), headers }) : request(edge, 'GET', `${path}?${new URLSearchParams(args)}`, { headers }));
      if (answer.status && !answer.body?.retryable) { this.longestWait = Math.max(this.longestWait, Date.now() - began); return answer; }
      this.lastRefusal = show(answer);
    }
  }

  #op() {
    const map = below(3), from = below(this.keys), seed = below(1e9), step = chance(0.7) ? 1 : 1 + below(3), kind = Math.random();
    if (chance(this.large)) return { kind: 'put', map, from: below(6) * 900, count: 1 + below(3), step: 1, seed, length: pick([131000 + below(200), 262000 + below(300), 524000 + below(400), 2e6]) };
    if (kind < 0.45) return { kind: 'put', map, from, count: 1 + below(4), step, seed, length: pick([0, 5, 90, 190, 1000, 4000]) + below(30) };
    if (kind < 0.55) return { kind: 'put', map, from, count: below(1500), step, seed, length: below(60) };
    if (kind < 0.65) return { kind: 'remove', map, from, count: below(2000), step, seed, length: 0 };
    if (kind < 0.8) return { kind: 'remove', map, from, count: 1 + below(4), step, seed, length: 0 };
    if (kind < 0.82) return { kind: 'clear', map, from, count: 0, step, seed, length: 0 };
    return { kind: 'note', map, from, count: 0, step, seed, length: pick([0, 70 + below(50), 190, 190, 300, 5000]) };
  }

  async #write(objects) {
    while (this.running) {
      const object = objects[Math.min(below(objects.length), below(objects.length))], kind = Math.random();
      await sleep(below(2 * this.pause + 1));
      if (object.isBroken) continue;
      if (kind < 0.25) { const from = below(this.keys); await this.compare(object, below(3), chance(0.3) ? 0 : from, from + below(this.keys), pick([1, 20, 300]), chance(0.5)); continue; }
      if (kind < 0.33) { await this.#repeat(object); continue; }
      const wipes = kind < 0.335, ops = wipes ? [] : Array.from({ length: 1 + below(3) }, () => this.#op()), key = chance(0.5) ? newKey() : randomUUID(), at = Date.now();
      const call = wipes ? ['wipe', {}] : ['apply', { ops }], answer = await this.ask(object, ...call, key), expected = wipes ? object.turns : object.turns + 1;
      object.trail = [...object.trail.slice(-5), `${call[0]}${JSON.stringify(ops.map(Object.values))}`];
      if (answer.body?.code === 'key_expired' && Date.now() - at > this.repeatMs) { object.isBroken = true; continue; }
      if (answer.body !== expected) { this.complain(object, `a write got ${show(answer)} ${answer.text.slice(0, 200)} in place of ${expected}`); continue; }
      this.stats.writes++;
      object.past = [...object.past.slice(-200), { call, key, expected, at }];
      if (wipes) Object.assign(object, { maps: [new Map(), new Map(), new Map()], turns: 0, note: '', past: [] }); else object.turns++;
      for (const { kind, map, from, count, step, seed, length } of ops) {
        if (kind === 'clear') object.maps[map].clear();
        if (kind === 'note') object.note = `${seed}:${length}`;
        if (kind === 'put') this.stats.bytes += count * length;
        for (let i = 0; i < count; i++) if (kind === 'put') object.maps[map].set(from + i * step, `${seed}:${length}`); else object.maps[map].delete(from + i * step);
      }
    }
  }

  async #repeat(object) {
    const old = pick(object.past);
    if (!old) return;
    const answer = await this.ask(object, ...old.call, old.key);
    this.stats.repeats++;
    if (answer.body !== old.expected && !(answer.body?.code === 'key_expired' && Date.now() - old.at > this.repeatMs)) {
      this.complain(object, `the repeat of ${old.key} after ${Date.now() - old.at} ms got ${show(answer)} in place of ${old.expected}`);
    }
  }

  async compare(object, map, from, to, limit, downwards) {
    const keys = [...object.maps[map].keys()].filter(key => key >= from && key < to).sort((x, y) => x - y);
    const rows = (downwards ? keys.slice(-limit) : keys.slice(0, limit)).map(key => `${key}=${object.maps[map].get(key)}`);
    const answer = await this.ask(object, 'page', { map, from, to, limit, downwards });
    this.stats.reads++;
    if (answer.status !== 200) return this.complain(object, `a read got ${answer.text}`);
    const got = [...answer.body.slice(0, 2), ...answer.body.slice(2).sort((x, y) => parseInt(x) - parseInt(y))], wanted = [`${object.turns}`, object.note, ...rows];
    const at = [...wanted, undefined].findIndex((row, i) => row !== got[i]);
    if (at >= 0) this.complain(object, `map ${map} [${from}, ${to}) limit ${limit} down ${downwards}: row ${at} is ${got[at]} in place of ${wanted[at]} (${got.length} rows for ${wanted.length})`);
  }

  async stop() { this.running = false; await this.done; }

  async compareAll() {
    const left = [...this.objects];
    await Promise.all(Array.from({ length: 6 }, async () => { for (let it; (it = left.pop());) for (const map of [0, 1, 2]) if (!it.isBroken) await this.compare(it, map, 0, 1e6, 1e6, false); }));
  }
}

module.exports = { Load, below, chance, pick };
