const path = require('path');
const { defect, control, tmp, say, sleep, together, Cluster, THREE_NODES, jar, write, read, request, must, show } = require('.');

const EDGE_APART = { ...THREE_NODES, a9: 'edge' };
const HOSTS_APART = { a9: 'edge,store,coordinator', b9: 'store,coordinator', c9: 'store,coordinator', a: 'host', b: 'host', c: 'host' };

/** Three nodes with all roles, and an edge that outlives them and so carries a call from one to the next. */
async function start(apps = [], layout = EDGE_APART) {
  process.env.JAVA_TOOL_OPTIONS = `-XX:ErrorFile=${tmp}/crash-%p.log -XX:-CreateCoredumpOnCrash`;
  return Cluster.start(layout, { apps: [await jar(path.join(__dirname, '../types/Hazard.java')), ...apps], heap: '384m', flags: ['--warm-up=false'] });
}

const holds = async edge => ((await request(edge, 'GET', '/v1/admin/status')).body?.problems ?? []).filter(line => line.includes('held back'));

/** Keeps objects in a turn nearly all the time. The result stops them, checks their counts, and gives their longest wait in ms. */
async function keepBusy(edge, objects) {
  let isOver = false, longest = 0;
  await together(objects, i => must(write(edge, `hazard/busy${i}/work`, { millis: 0 })));
  const all = together(objects, async i => {
    for (let count = 2; !isOver; count++) {
      const began = Date.now(), answer = await write(edge, `hazard/busy${i}/work`, { millis: 150 }, { seconds: 40 });
      if (answer.body !== count) defect(`write ${count} of an innocent object got ${show(answer)}, and ${edge.cluster.nodes.filter(node => !node.alive).length} nodes have ended`);
      longest = Math.max(longest, Date.now() - began);
    }
  });
  return async () => { isOver = true; await all; return longest; };
}

/** `object` does harm in the way that `how` names, through `method`. It may end `deaths` hosts. With --control it only sleeps. */
async function isHeldBack(method, how, { object = 'hazard/bad', culprit = object, apps = [], deaths = 1 } = {}) {
  const cluster = await start(apps, deaths > 1 ? HOSTS_APART : EDGE_APART), edge = cluster.a9, dead = () => cluster.nodes.filter(node => !node.alive).map(node => node.id);
  const stop = await keepBusy(edge, 4), what = control ? 'PT0.1S' : how;
  await sleep(3000);
  const answer = await (method === 'read' ? read(edge, `${object}/read?how=${what}`, { seconds: 20 }) : write(edge, `${object}/${method}`, { how: what }, { seconds: 20 }));
  if (method === 'effect') await sleep(20000);
  say(`the call got ${answer.status} ${answer.text.slice(0, 250)}`);
  if (dead().length > (control ? 0 : deaths)) defect(`${dead().join(', ')} have ended`);
  const named = await holds(edge), longest = await stop();
  if (dead().length && !named.some(line => line.includes(culprit))) defect(`${dead()} has ended, and status does not name ${culprit}`);
  if (named.some(line => !line.includes(culprit))) defect(`an innocent object is held back: ${named}`);
  if (dead().length && method !== 'effect' && answer.status && !answer.body?.retryable) defect(`the held call got ${show(answer)}`);
  return `${dead().length} nodes have ended, and other objects waited ${longest} ms at most. ${named}`;
}

module.exports = { start, holds, keepBusy, isHeldBack };
