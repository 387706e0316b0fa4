// Sockets whose token may only read connect while their edge loses its link to the owner. onConnect then runs twice for one socket,
// and what it sends to another socket arrives twice. Each should happen once. With --control the tokens may write.
const { check, defect, control, sleep, until, jar, THREE_NODES } = require('./lib');
const { secured, token, bearer } = require('./lib/secured'), { npm } = require('./lib/yjs');

check(async () => {
  const cluster = await secured(THREE_NODES, { relayed: true, apps: [await jar('Foyer.java')], flags: ['--partitions', '1', '--rtt', 'a-b=80,a-c=30,b-c=80'], heap: '512m' });
  const { a, b } = cluster, WebSocket = npm('ws'), told = [];
  const open = (node, scope, query = '') => new WebSocket(`ws://127.0.0.1:${node.http}/v1/objects/foyer/x${query}`, { headers: bearer(token('ann', scope)) }).on('error', () => {});
  let isOpen = false;
  open(a, 'write:*/*', '?doorman=1').on('message', text => { isOpen = true; const frame = JSON.parse(text); if (frame.t === 'message') told.push(frame.data); });
  await until(30, () => isOpen, "the doorman's socket");
  const guests = setInterval(() => open(b, control ? 'write:*/*' : 'read:*/*'), 40);
  for (let round = 0; round < 6; round++) {
    await sleep(2500);
    cluster.cut(a, [b]);
    cluster.heal();
  }
  clearInterval(guests);
  await sleep(5000);
  const twice = told.length - new Set(told).size;
  if (told.length < 100) throw new Error(`only ${told.length} guests came in`);
  if (twice) defect(`of ${new Set(told).size} sockets, ${twice} were announced a second time`);
  return `each of ${told.length} sockets was announced once`;
});
