#!/usr/bin/env node
// Reads a record of the check from outside, whole or cut short, and what sample.py noted beside it. Run it from the product's root.
//   timeline.js DIR                 the owed waits, by the check's own waits.js (alarms are left out), and when nodes were ready
//   timeline.js DIR serving         the same, but a node counts as ready once its edge serves. This is no verdict; it compares runs whose nodes turn ready at different times
//   timeline.js DIR steps [S]       requests, waits and each node's CPU, in steps of S seconds
//   timeline.js DIR cpu FROM TO     CPU by node and thread between two times of the run, and how long those threads queued for a core
//   timeline.js DIR slow FROM TO    the slowest operations that began then, with their attempts
// FIRST_CORE names the first core that the run had, if that is not 0.
const fs = require('fs'), path = require('path');
const [dir, mode = 'waits', x, y, only] = process.argv.slice(2);
const lines = file => fs.readFileSync(file, 'utf8').split('\n').flatMap(line => { try { return [JSON.parse(line)]; } catch { return []; } });
const all = lines(`${dir}/record.jsonl`), kinds = {};
for (const line of all) (kinds[line.k] ??= []).push(line);
const of = k => kinds[k] ?? [], run = of('run')[0], at = t => (t - run.began) / 1000, f = (n, w = 6, d = 1) => n.toFixed(d).padStart(w);
const samples = fs.existsSync(`${dir}.cpu.jsonl`) ? lines(`${dir}.cpu.jsonl`).map(s => ({ ...s, s: at(s.wall - run.wall + run.t) })) : [];
const ops = new Map(of('op').map(op => [op.id, { ...op, attempts: [] }]));
for (const a of of('http')) if (ops.has(a.op)) { const op = ops.get(a.op); op.attempts.push(a); if (a.status === 200) op.acked ??= a; }
const endOf = op => Math.min(...op.attempts.filter(a => a.status && !a.body?.retryable).map(a => a.t));
const group = name => /^C[12] Compiler/.test(name) ? name.slice(0, 2) : name.startsWith('Z') ? 'GC' : /^rehears/i.test(name) ? 'rehearsal' : name;
const busy = (a, b, cores) => { const d = i => cores.reduce((n, c) => n + b.cores[`cpu${c}`][i] - a.cores[`cpu${c}`][i], 0), total = [0, 1, 2, 3, 4, 5, 6, 7].reduce((n, i) => n + d(i), 0); return { idle: (d(3) + d(4)) / total * cores.length, steal: d(7) / total * cores.length }; };
const first = Number(process.env.FIRST_CORE ?? 0), share = run.options.cores, coresOf = i => Array.from({ length: share }, (_, j) => first + i * share + j);

if (mode === 'serving') kinds.node = of('node').flatMap(line => line.state === 'serving' ? [line, { ...line, state: 'ready' }] : line);
if (mode === 'waits' || mode === 'serving') {
  const mark = what => of('mark').find(m => m.what === what) ?? { t: all.at(-1).t }, late = [];
  const { table } = require(path.resolve('checks/outside/waits')).judgeWaits({ of, mark, run, ops, histories: new Map() }, (promise, ok, text, ms) => late.push([ms, text]));
  for (const [name, row] of table) console.log(`${name.padEnd(22)} owed ${f(row.owed / 1000)} s, over 10 s: ${row.late}; at all ${f(row.any / 1000)} s; the check was late by ${row.lag} ms`);
  for (const [, text] of late.sort((a, b) => b[0] - a[0]).slice(0, Number(x ?? 5))) console.log(`  ${text()}`);
  const phases = [{ t: run.began, line: 'the start' }, ...of('say').filter(({ line }) => /^(SIGTERM|kill|cut|SIGSTOP|drain)|joins$/.test(line))];
  for (const [ms, text] of late) {
    const phase = phases.findLast(({ t }) => at(t) <= Number(/from ([\d.]+) s/.exec(text())[1]) + 0.1);
    Object.assign(phase, { most: Math.max(phase.most ?? 0, ms), over: (phase.over ?? 0) + (ms > 10000) });
  }
  console.log(phases.map(({ t, line, most = 0, over = 0 }) => `from ${line.slice(0, 14)} at ${at(t).toFixed(0)}: ${(most / 1000).toFixed(1)} s (${over})`).join('; '));
  const started = {};
  console.log(of('node').flatMap(n => n.state === 'started' ? (started[n.id] = n.t, []) : /ready/.test(n.state) ? [`${n.id} ${n.state} at ${at(n.t).toFixed(0)} (+${((n.t - started[n.id]) / 1000).toFixed(0)})`] : []).join('; '));
  if (samples.length) {
    const [a, b] = [samples[0], samples.at(-1)], n = Object.keys(a.cores).length - 1, whole = busy(a, b, Array.from({ length: n }, (_, i) => i));
    console.log(`machine: ${f(n - whole.idle)} of ${n} cores busy, ${f(whole.steal, 4, 2)} stolen; disk busy ${a.disks.map((d, i) => `${f((b.disks[i][10] - d[10]) / (b.wall - a.wall) * 100, 3, 0)}%`)}`);
  }
} else if (mode === 'steps') {
  const step = Number(x ?? 5), ids = [...new Set(samples.flatMap(s => s.rows.map(r => r.id.split('/')[0])))].sort();
  console.log(`     t  req/s  ok/s    p50    p99    max | idle a/b/c  steal | ${ids.map(id => id.slice(0, 6).padStart(6)).join('')}`);
  for (let t = 0; t < at(all.at(-1).t); t += step) {
    const within = s => s >= t && s < t + step, sent = of('http').filter(a => within(at(a.t0))), ms = sent.filter(a => a.status).map(a => a.t - a.t0).sort((a, b) => a - b);
    const part = samples.filter(s => s.s > t && s.s <= t + step), before = samples.findLast(s => s.s <= t) ?? part[0], use = [0, 1, 2].map(i => part.length > 1 ? busy(before, part.at(-1), coresOf(i)) : { idle: 0, steal: 0 });
    const cpu = id => part.flatMap(s => s.rows).filter(r => r.id.split('/')[0] === id).flatMap(r => Object.values(r.threads)).reduce((n, [ran]) => n + ran, 0) / 1e6 / (part.length || 1);
    const said = [...of('say').filter(l => within(at(l.t))).map(l => l.line.slice(0, 22)), ...of('node').filter(l => l.state === 'ready' && within(at(l.t))).map(l => `+${l.id}`)];
    console.log(`${f(t, 6, 0)} ${f(sent.length / step, 6, 0)}${f(of('http').filter(a => a.status === 200 && within(at(a.t))).length / step, 6, 0)} ${[0.5, 0.99, 0.9999].map(q => f((ms[Math.floor(q * ms.length)] ?? 0) / 1000, 6, 2)).join(' ')} | ${use.map(u => f(u.idle, 3)).join(' ')} ${f(use.reduce((n, u) => n + u.steal, 0), 5, 2)} | ${ids.map(id => f(cpu(id), 6, 2)).join('')} ${said.join(', ')}`);
  }
} else if (mode === 'cpu') {
  const nodes = {};
  for (const s of samples) if (s.s > x && s.s <= y) for (const row of s.rows) for (const [name, times] of Object.entries(row.threads)) {
    const [id, child] = row.id.split('/'), sums = (nodes[id] ??= {})[child ? `[${child}]` : group(name)] ??= [0, 0, 0];
    times.forEach((n, i) => sums[i] += n);
  }
  for (const [id, threads] of Object.entries(nodes).sort()) {
    const list = Object.entries(threads).sort((a, b) => b[1][0] - a[1][0]), sum = i => list.reduce((n, [, t]) => n + t[i], 0);
    console.log(`${id.padEnd(14)} ${f(sum(0) / 1e6)} s, ${f(sum(2) / (y - x), 5, 0)} wakes/s: ${list.slice(0, 10).filter(([, t]) => t[0] > sum(0) / 80).map(([name, t]) => `${name} ${(t[0] / 1e6).toFixed(1)} (q ${(t[1] / 1e6).toFixed(0)})`).join(', ')}`);
  }
} else if (mode === 'slow') {
  const list = [...ops.values()].filter(op => at(op.t) >= x && at(op.t) < y && op.attempts.length && (!only || new RegExp(only).test(`${op.call} ${op.name}`))).map(op => ({ op, ms: Math.min(endOf(op), Math.max(...op.attempts.map(a => a.t))) - op.t })).sort((a, b) => b.ms - a.ms);
  const count = (items, key) => Object.entries(items.reduce((n, it) => (n[key(it)] = (n[key(it)] ?? 0) + 1, n), {})).sort((a, b) => b[1] - a[1]).slice(0, 12).map(([k, n]) => `${n} ${k}`).join('\n   ');
  const slow = list.filter(({ ms }) => ms > 5000);
  console.log(`${slow.length} of ${list.length} took over 5 s\n   ${count(slow, ({ op }) => `${op.name.replace(/-\d{2,}$/, '-*')} @${op.acked?.owner}`)}\nanswers:\n   ${count(slow.flatMap(({ op }) => op.attempts), a => `${a.status} ${a.error ?? a.body?.message?.replace(/\d+/g, 'N').slice(0, 150) ?? ''}`)}`);
  for (const { op, ms } of list.slice(0, 10)) console.log(`${op.call} ${op.name} at ${at(op.t).toFixed(1)} took ${(ms / 1000).toFixed(1)}: ${op.attempts.filter(a => a.status).slice(0, 7).map(a => `${a.edge} ${at(a.t0).toFixed(1)}-${at(a.t).toFixed(1)} ${a.status} ${a.owner ?? ''}`).join(' | ')}`);
}
