// Trees of named and unnamed independent calls, under calls, webhooks, alarms, effects and messages, whose attempts throw half-way.
// The objects are in java/Deed.java. Those of the type `dk` keep their instances. Webhooks need --tokens.
const { randomUUID } = require('crypto'), { now, sleep, v7, until, each, request } = require('../wire');
const CALLS = ['call', 'named', 'unnamed'], LATER = ['alarm', 'effect', 'send'], CLIENTS = 6;
const flatten = (act, parent) => { const it = { ...act, parent }; return [it, ...act.kids.flatMap(kid => flatten(kid, it))]; };

/** Callees of each depth and kind have names of their own, so that no tree is a cycle. An act throws now and then until its `until`. */
function plan(client, how, to, depth) {
  const { d } = client, isRetried = how === 'alarm' || how === 'effect';
  const act = { id: `a${client.number()}`, how, to, ms: d.pick([30, 80, 5000, 5000, 5000, 5000]), until: d.chance(isRetried ? 0.85 : 0.3) ? Math.round(now() + d.pick([1000, 3000, 7000])) : 0, kids: [] };
  for (let i = depth > 2 ? 0 : d.pick(CALLS.includes(how) ? [0, 0, 1, 2] : [1, 2, 3]); i--;) {
    const kind = d.pick(['named', 'named', 'unnamed', 'unnamed', 'call', ...depth ? [] : ['alarm', 'alarm', 'effect', 'send']]);
    act.kids.push(plan(client, kind, kind === 'alarm' || kind === 'effect' ? to : `${d.pick(['da', 'dk'])}/${kind === 'call' ? 'p' : 'i'}${depth + 1}-${d.below(40)}`, depth + 1));
  }
  return act;
}

/** Some senders sign each attempt anew. Requests with a wrong signature use the same key meanwhile. */
async function sendWebhook(client, act) {
  const { d, load } = client, key = d.pick([v7(), `k-${act.id}`, `k-${act.id}`]), path = `/v1/http/${act.to}/hook`, isSteady = d.chance(0.5);
  const forge = async () => {
    const headers = { 'Idempotency-Key': key, 'X-Signature': d.pick(['hard', ...act.to.startsWith('da') ? ['soft'] : []]) + d.pick(['', 'look']) };
    if (key.startsWith('k-')) client.record('forgery', { id: act.id, answer: await request(load.edge().http, 'POST', path, { body: JSON.stringify(d.chance(0.5) ? act : {}), headers, isAnonymous: true }) });
  };
  if (d.chance(0.3)) await forge();
  const [answer] = await Promise.all([
    client.insist('POST', path, act, { isAnonymous: true, headers: () => ({ 'Idempotency-Key': key, 'X-Signature': `real${isSteady ? '' : d.below(1e6)}` }) }),
    ...[0, 1, 2].map(() => sleep(d.between(0, 400)).then(forge))]);
  return { isWebhook: true, isSteady, key, answer };
}

/** By act, the entries that it has left. */
function entriesOf(histories) {
  const applied = new Map();
  for (const entry of histories.flatMap(it => it.entries ?? [])) {
    const [id, place, results] = entry.split('|');
    applied.set(id, [...applied.get(id) ?? [], { place, results: results?.split(',') }]);
  }
  return applied;
}

const isOutstanding = (act, applied) => LATER.includes(act.how) && applied.has(act.parent.id) && !applied.has(act.id) && !applied.has(`bounce:${act.id}`);

async function run(client) {
  const { d, o } = client, acts = [];
  const mover = client.repeat(500, () => acts.length && client.move(d.pick(acts.slice(-150)).to));
  await Promise.all([mover, ...Array.from({ length: CLIENTS }, () => client.repeat(600, async () => {
    const act = plan(client, 'client', `${d.pick(['da', 'dk'])}/r${d.below(150)}`, 0), headers = { 'Idempotency-Key': d.pick([v7(), randomUUID(), `k-${act.id}`]) };
    acts.push(...flatten(act));
    client.record('request', { act, ...o.tokens && d.chance(0.4) ? await sendWebhook(client, act) : { answer: await client.insist('POST', `/v1/objects/${act.to}/run`, { act }, { headers }) } });
  }))]);
  let histories, size;
  await until(150, async () => { // One reading is no snapshot, so it takes two that agree.
    const before = size;
    histories = [];
    await each([...new Set(acts.map(it => it.to))], 20, async to => histories.push({ to, entries: (await client.insist('GET', `/v1/objects/${to}/history`)).body.entries }));
    size = histories.flatMap(it => it.entries).length;
    const applied = entriesOf(histories);
    return size === before && !acts.some(act => isOutstanding(act, applied));
  }, 4000);
  for (const history of histories) client.record('history', history);
}

function judgeAnswer({ act, answer, isWebhook, isSteady }, mine, { bad, count }) {
  const about = { act, answer, mine };
  if (answer.status === 200) count(`${isWebhook ? 'webhook' : 'call'} of ${act.to.slice(0, 2)}`);
  if (answer.status === 200 && (!mine.length || answer.body && answer.body !== mine[0].place)) bad('2 176', 'an acknowledged deed is not in the history', about);
  if ([409, 500].includes(answer.status) && mine.length) bad('16', 'a failed deed was applied', about);
  // A retry with another signature cannot take up a half-done turn.
  const mayExpire = isWebhook && !isSteady && !mine.length;
  if (![200, 409, 500].includes(answer.status) && !(mayExpire && answer.body?.code === 'key_expired')) bad('6 176', `a deed got ${answer.status} ${answer.body?.code}`, about);
}

function judge(lines, verdict) {
  const { bad, count } = verdict, of = is => lines.filter(l => l.is === is), applied = entriesOf(of('history'));
  const chainOf = act => CALLS.includes(act.how) ? [...chainOf(act.parent), act.how] : [act.how];
  for (const l of of('history')) if (!l.entries) bad('6', "a deed's history cannot be read", l);
  for (const l of of('request')) judgeAnswer(l, applied.get(l.act.id) ?? [], verdict);
  for (const l of of('forgery')) if (typeof l.answer.body === 'string' && l.answer.body.includes('#')) bad('176', "a stranger got a webhook's response", l);
  for (const act of of('request').flatMap(l => flatten(l.act))) {
    const mine = applied.get(act.id) ?? [], above = applied.get(act.parent?.id) ?? [], chain = chainOf(act), way = chain.join(' > '), about = { id: act.id, to: act.to, mine, above };
    const mayBeMadeAnew = chain[0] === 'alarm' && chain.includes('unnamed'); // An alarm's next attempt after a throw does so.
    if (mine.length) count(act.how);
    if (isOutstanding(act, applied)) bad('30 32 34', `a deed never took effect (${act.how})`, about);
    if (mine.length > 1 && !mayBeMadeAnew) bad('59 148 176', `a deed was applied twice (${way})`, about);
    if (!['client', 'named', 'unnamed'].includes(act.how) && mine.length > above.length) bad('33 68', `a deed was saved without its turn (${way})`, about);
    for (const { results } of CALLS.includes(act.how) ? above : []) {
      const result = results[act.parent.kids.findIndex(kid => kid.id === act.id)], hasFailed = result.startsWith('!');
      if (!hasFailed && !mine.some(it => it.place === result)) bad('33 59', `a deed's result was never saved (${way})`, about);
      if (hasFailed && mine.length && above.length === 1 && !mayBeMadeAnew && (result !== '!timeout' || act.how === 'call')) bad('59 68', `a deed was applied, but its caller saved a failure (${way})`, about);
    }
  }
}

function spoils(lines, edit, all) {
  const applied = entriesOf(lines.filter(l => l.is === 'history')), acts = lines.filter(l => l.is === 'request').flatMap(l => flatten(l.act));
  const first = how => acts.find(act => act.how === how && applied.has(act.id) && applied.has(act.parent.id) && (!CALLS.includes(how) || act.parent.how === 'client' && !applied.get(act.parent.id)[0].results.join().includes('!')));
  const entry = (act, change) => edit(l => l.is === 'history' && l.to === act.to, l => ({ ...l, entries: l.entries.flatMap(it => it.startsWith(`${act.id}|`) ? change(it) : it) }));
  const answered = l => l.is === 'request' && l.answer.status === 200, keptWebhook = lines.find(l => answered(l) && l.isWebhook && l.act.to.startsWith('dk'))?.act;
  return {
    'applied twice (client > unnamed)': () => entry(first('unnamed'), it => [it, it]),
    'applied twice (client > named)': () => entry(first('named'), it => [it, it]),
    'applied twice (client)': () => entry(keptWebhook, it => [it, it]),
    'acknowledged deed is not in': () => entry(keptWebhook, () => []),
    'result was never saved': () => entry(first('unnamed'), () => []),
    'deed never took effect': () => entry(first('alarm'), () => []),
    'saved without its turn': () => entry(first('call').parent, () => []),
    'caller saved a failure': () => entry(first('named').parent, it => it.replace(/[^|]*$/, '!rejected,!rejected,!rejected')),
    'failed deed was applied': () => edit(answered, l => ({ ...l, answer: { status: 409 } })),
    'a deed got 422': () => edit(answered, l => ({ ...l, answer: { status: 422, body: { code: 'key_expired' } } })),
    "stranger got a webhook's": () => edit(l => l.is === 'forgery', l => ({ ...l, answer: { status: 200, body: 'r1#0' } })),
    'history cannot be read': () => edit(l => l.is === 'history', l => ({ ...l, entries: undefined })),
    'deeds has not exercised': () => all.filter(l => !l.isWebhook),
  };
}

module.exports = { run, judge, spoils, needs: ['named', 'unnamed', 'alarm', 'effect', 'call of dk', 'webhook of da', 'webhook of dk'] };
