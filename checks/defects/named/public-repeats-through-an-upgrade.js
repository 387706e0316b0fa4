// Webhooks are delivered before and after an upgrade from 02eea3b8 (OLD_TREE), and repeated by their sender and by strangers.
const { randomUUID } = require('crypto');
const { check, defect, say, until, must, request, newKey, THREE_NODES, OLD, flags, each } = require('./lib');
const { secured, call } = require('../lib/secured'), { jar } = require('../lib');
const WAYS = ['own', 'quiet', 'call', 'apart', 'callee', 'send', 'id', 'own-late', 'call-late', 'apart-late', 'callee-late', 'id-late'];
check(async () => {
  const cluster = await secured(THREE_NODES, { tree: OLD, flags, apps: [await jar(`${__dirname}/types/Hooks.java`, OLD)] }), { nodes } = cluster;
  const wrong = [], counts = {}, deliveries = [];
  const post = ({ name, way, key }, Signature) => until(60, async () => {
    const answer = await request(nodes[Math.floor(Math.random() * 3)], 'POST', `/v1/http/hook/${name}/${way}`, { headers: { 'Idempotency-Key': key, Signature }, body: '{}' });
    return answer.status && !answer.body?.retryable && answer;
  }, 'a final answer');
  const deliver = age => each(WAYS.flatMap(way => ['evt_1', randomUUID(), newKey()].map((key, i) => ({ name: `${age}-${way}-${i}`, way, key, isSecret: i === 2 }))), 6, async delivery => {
    delivery.first = await must(post(delivery, 'good1').then(({ status, text }) => ({ status, text, body: text })));
    deliveries.push(delivery);
  });
  const repeat = () => each(deliveries, 6, async delivery => {
    const signatures = ['good1', 'good2', ...delivery.isSecret ? [] : ['bad']], answers = await Promise.all(signatures.map(it => post(delivery, it)));
    if (answers[0].text !== delivery.first) wrong.push(`a copy of ${delivery.name} got ${answers[0].text}`);
    if (answers[1].status === 200 && answers[1].text !== delivery.first) wrong.push(`a repeat of ${delivery.name} got ${answers[1].text}`);
    if (answers[2]?.text.includes('secret')) wrong.push(`a stranger at ${delivery.name} got ${answers[2].text}`);
    answers.forEach(({ status }, i) => counts[`${signatures[i]} ${status}`] = (counts[`${signatures[i]} ${status}`] ?? 0) + 1);
  });
  const restartAll = async () => {
    await Promise.all(nodes.map(node => node.kill()));
    cluster.tree = '.';
    await Promise.all(nodes.map(node => node.restart().ready()));
  };
  await deliver('old');
  await restartAll();
  await deliver('new');
  await repeat();
  await restartAll();
  await repeat();
  await each(deliveries, 6, async ({ name }) => {
    const total = await must(call(cluster.a, `hook/${name}/total`));
    if (total !== 1) wrong.push(`${name} was applied ${total} times`);
  });
  wrong.forEach(say);
  return wrong.length ? defect(wrong[0]) : `each of ${deliveries.length} deliveries applied once, and no stranger saw a response: ${JSON.stringify(counts)}`;
}, 400);
