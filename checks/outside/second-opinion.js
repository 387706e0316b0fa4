#!/usr/bin/env node
// A second judge of a record, for promises 2, 3, 4, 5, 7, 13, 14 and 15. It shares no code with judge.js. Usage: second-opinion.js DIR [--spoil]
const fs = require('fs'), [dir, spoil] = process.argv.slice(2), bytes = fs.readFileSync(`${dir}/record.jsonl`);
const ops = new Map(), answers = new Map(), histories = new Map(), breaches = {};
const add = (map, key, item) => map.get(key)?.push(item) ?? map.set(key, [item]), breach = (promise, why) => (breaches[promise] ??= []).push(why);

for (let at = 0, end; (end = bytes.indexOf(10, at)) >= 0; at = end + 1) {
  const line = JSON.parse(bytes.toString('utf8', at, end));
  if (line.k === 'op') ops.set(line.id, { ...line, attempts: [] });
  if (line.k !== 'http' || line.world !== 'first') continue;
  const op = ops.get(line.op), name = op?.name ?? line.of ?? line.name;
  op?.attempts.push(line);
  if (line.status !== 200 || !name || name.startsWith('gone')) continue; // deleted objects keep no history of their own
  add(answers, name, line);
  if (line.read === 'history') histories.set(name, [...(histories.get(name) ?? []).slice(0, line.from), ...line.body.entries]);
}
if (spoil) histories.get('plain-0').splice(9, 1, histories.get('plain-0').find(entry => entry.startsWith('put')));

const places = new Map();
for (const [name, entries] of histories) entries.forEach((entry, i) => add(places, entry.split(' ', 2).join(' '), { name, version: i + 1 }));
for (const op of ops.values()) {
  if (!histories.has(op.name)) continue;
  const found = places.get(`${op.call} ${op.id}`) ?? [], results = op.attempts.filter(it => it.status === 200);
  if (found.length > 1) breach(op.key ? 7 : 15, `${op.id} was applied ${found.length} times`);
  if (results.length && found[0]?.version !== results[0].body.v) breach(2, `${op.id} was acknowledged as version ${results[0].body.v} of ${op.name}`);
  if (new Set(results.map(it => JSON.stringify(it.body))).size > 1) breach(14, `${op.id} got several results`);
  if (found.length && !op.socket && op.attempts.length && op.attempts.every(it => it.body?.applied === 'no' || it.error === 'ECONNREFUSED')) breach(13, `${op.id} was applied`);
}
for (const [name, lines] of answers) {
  const hashes = [0], byEnd = [...lines].sort((x, y) => x.t - y.t), owners = new Map();
  for (const entry of histories.get(name) ?? []) hashes.push(Math.imul(hashes.at(-1), 31) + [...entry].reduce((h, char) => Math.imul(h, 31) + char.charCodeAt(0) | 0, 0) | 0);
  let next = 0, floor = 0;
  for (const { t0, op, body, epoch, owner, of } of lines.sort((x, y) => x.t0 - y.t0)) {
    while (byEnd[next]?.t < t0) floor = Math.max(floor, byEnd[next++].body.v);
    const isOnlyAttempt = op && ops.get(op).attempts.length === 1 && !ops.get(op).socket;
    if (op ? isOnlyAttempt && body.v <= floor : body.v < floor) breach(4, `${name} gave version ${body.v} after ${floor}`);
    if (histories.has(name) && hashes[body.v] !== body.h) breach(3, `${name} showed a version ${body.v} that it does not have`);
    if (!epoch || of) continue;
    if ((owners.get(epoch) ?? owner) !== owner) breach(5, `epoch ${epoch} of ${name} had two owners`);
    owners.set(epoch, owner);
  }
}
console.log(`second opinion on ${ops.size} writes and ${histories.size} histories:`, Object.entries(breaches).map(([promise, list]) => `${promise} BROKEN ${list.length} times (${list[0]})`).join('; ') || 'kept');
process.exitCode = Object.keys(breaches).length ? 1 : 0;
