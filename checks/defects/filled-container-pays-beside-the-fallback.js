// Happens: an alarm sends an invoice unless the first element of a card's answer says that it has paid. It throws for the card's failure. Once the card has recovered, it is charged too.
// Should: the card is not charged. (With --control the turn goes by the rejection itself. TREE names another build, and TESTS other ways of types/BoxedCard.java.)
const { check, defect, control, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

const { TREE: tree = '.', TESTS = control ? 'catch' : 'list,optional' } = process.env;

check(async () => {
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m -XX:TieredStopAtLevel=1', apps: [await jar('BoxedCard.java', tree)] });
  const get = (name, what) => must(read(b, `boxed-card/${name}/${what}`)), call = (name, method, args) => must(write(b, `boxed-card/${name}/${method}`, args));
  const results = await Promise.all(TESTS.split(',').flatMap(test => [`${test}_noted`, `${test}_unready`]).map(async plan => {
    await call(`${plan}-a`, 'close', { is: true });
    await call(plan, 'begin', { plan });
    await until(30, () => get(plan, 'lastFailure'), 'a first attempt');
    await call(`${plan}-a`, 'close', { is: false });
    await until(15, () => get(`${plan}-a`, 'count'));
    const [card, invoices] = [await get(`${plan}-a`, 'count'), await get(`${plan}-f`, 'count')];
    return { card, text: `${plan}: ${card} by card and ${invoices} by invoice` };
  }));
  const state = results.map(it => it.text).join('; ');
  if (results.some(it => it.card)) defect(state);
  return state;
});
