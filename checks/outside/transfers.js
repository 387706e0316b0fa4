// Bank transfers: turns that make a tree of calls. Each call is a *leg*, as in Ledger.java. atomicity.js judges them.
const { sleep, dice } = require('./util');
const { REGIONS } = require('./cluster');

const CLIENTS = 6;
const TILLS = 14;

/** Draws the legs of one turn. `plan` says what this transfer may still use. */
function drawLegs(random, accounts, chain, path, plan) {
  const count = chain.length === 1 ? 1 + random.below(3) : Number(chain.length < 4 && random.chance(0.25));
  return Array.from({ length: count }, (_, i) => {
    const to = random.pick(accounts.filter(name => !chain.includes(name)));
    const how = plan.mayBeApart && random.chance(0.1) ? 'apart' : random.pick(['pay', 'pay', 'pay', 'lock', 'lock', 'peek']);
    const extra = how === 'pay' && plan.mayHaveExtra && random.chance(0.3) ? random.pick(['send', 'act', to.startsWith('gone') ? 'wipe' : 'arm']) : '';
    if (extra) plan.mayHaveExtra = false; // It is known by the id of its operation, so there can be only one.
    return {
      path: `${path}${i}`, to, how, extra,
      amount: how === 'pay' ? 1 + random.below(999) : 0,
      millis: random.chance(0.1) ? 1 + random.below(300) : 5000,
      refuses: how === 'pay' && random.chance(0.12),
      legs: how === 'pay' || how === 'lock' ? drawLegs(random, accounts, [...chain, to], `${path}${i}.`, plan) : [],
    };
  });
}

/** Draws a method with its arguments. The turn that makes the calls is a client's, or that of an alarm, a message or a hook. */
function drawTransfer(random, tills, accounts) {
  const [name, to] = random.shuffle(tills);
  const legs = (root, plan = {}) => drawLegs(random, accounts, [root], '', plan);
  const byClient = () => legs(name, { mayBeApart: true, mayHaveExtra: true });
  if (random.chance(0.65)) return [name, 'transfer', { legs: byClient() }];
  return random.pick([
    () => [name, 'fail', { to, crash: false, legs: legs(name, { mayBeApart: true }) }],
    () => [name, 'arm', { millis: 100, legs: legs(name) }],
    () => [name, 'send', { to, bounce: false, legs: legs(to, { mayBeApart: true }) }],
    () => [name, 'send', { to, bounce: true, legs: legs(name) }],
    () => [name, 'act', { legs: legs(name) }],
  ])();
}

/** Runs until the load stops. Two of the accounts also have sockets and other writers, and an operator keeps deleting one of them. */
async function runTransfers(load) {
  const random = dice(load.options.seed + 2e6);
  const tills = Array.from({ length: TILLS }, (_, i) => `till-${i}`);
  const accounts = [...tills, load.rooms[0], load.gone[0]];
  const repeat = async (restMs, job) => {
    while (load.running) {
      await job();
      await sleep(random.between(0, 2 * restMs));
    }
  };
  for (const name of accounts) load.names.add(name);
  await Promise.all([
    ...Array.from({ length: CLIENTS }, () => repeat(600, () => load.insist(load.operation(...drawTransfer(random, tills, accounts)), { giveUpOnNo: random.chance(0.5) }))),
    ...Array.from({ length: CLIENTS }, () => repeat(100, () => load.read(random.pick(tills)))),
    repeat(2000, () => load.move(random.pick(tills), random.pick(REGIONS))),
  ]);
}

module.exports = { runTransfers };
