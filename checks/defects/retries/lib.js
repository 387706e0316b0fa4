// The library of the checkout that the script is run from. --old runs the nodes of ac941e04.
const path = require('path'), all = { ...require(path.resolve('checks/defects/operator/lib')), connect: require(path.resolve('checks/defects/members/lib')).connect };
const { must, write, read, sleep } = all;
const tree = process.argv.includes('--old') ? process.env.OLD_TREE ?? path.resolve('../old') : '.';
async function start() {
  const cluster = await all.Cluster.start(all.THREE_NODES, { tree, heap: '512m', flags: [...all.QUICK, '--partitions', '1'], apps: [await all.jar(path.join(__dirname, 'types/Types.java'), tree)] });
  for (let i = 0; i < 5; i++) await must(write(cluster.a, `shop/warm${i}-shop/buy`));
  return cluster;
}
const once = (node, call, args, key) => all.request(node, 'POST', `/v1/objects/${call}`, { body: JSON.stringify(args), headers: { 'Content-Type': 'application/json', 'Idempotency-Key': key } });
const lines = (node, name) => must(read(node, `shop/${name}/lines`));
/** The call gets a 504, since the books are busy. After `meanwhile`, it is retried under its key. */
async function retried(a, x, method, args, meanwhile) {
  await must(write(a, `shop/${x}-books/work`, { millis: 0 }));
  const busy = write(a, `shop/${x}-books/work`, { millis: 4000 });
  await sleep(300);
  const first = await once(a, `shop/${x}-shop/${method}`, args, 'order');
  if (first.status !== 504) throw new Error(`the first attempt got ${first.status}`);
  await busy;
  await meanwhile?.();
  return { answer: await must(once(a, `shop/${x}-shop/${method}`, args, 'order')), card: await lines(a, `${x}-card`) };
}
/** Opens sockets while the room runs one slow call. */
async function crowd(a, room, size) {
  await must(write(a, `${room}/work`, { millis: 0 }));
  const first = await all.connect(a, room);
  await sleep(1500);
  const busy = write(a, `${room}/work`, { millis: 3500 });
  await sleep(200);
  const second = await all.connect(a, room);
  await sleep(500);
  const sockets = await all.together(size - 2, () => all.connect(a, room));
  await busy;
  return [first, second, ...sockets];
}
/** The body returns [is it wrong, what happened]. */
function scenario(script, body) {
  script.exports = body;
  if (require.main === script) all.check(async () => { const [isWrong, text] = await body(await start(), 'x', all.control); return isWrong ? all.defect(text) : text; });
}
/** A cluster that asks for tokens. `owner` calls with one, and `visit` has none. */
async function startWithTokens() {
  const { secured, call } = require(path.resolve('checks/defects/lib/secured'));
  const { a } = await secured(all.THREE_NODES, { tree, heap: '512m', flags: [...all.QUICK, '--partitions', '1'], apps: [await all.jar(path.join(__dirname, 'types/Types.java'), tree)] });
  const owner = (what, args) => must(call(a, `shop/${what}`, args));
  for (let i = 0; i < 3; i++) await owner(`warm${i}-shop/buy`);
  await owner('x-shop/count');
  return { a, owner, visit: (where, key, headers) => all.request(a, 'POST', `/v1/http/shop/x-shop/${where}`, { headers: { 'Idempotency-Key': key, ...headers } }) };
}
module.exports = { ...all, startWithTokens, start, once, lines, retried, crowd, scenario };
