// Happens: after a restore, new messages get the randomId() and the effect keys of other messages, which the lost cluster ran after its backup. The payment provider takes each new customer's charge for a repeat, and each gets another customer's secret link.
// Should: two different turns never get one id or one effect key. (With --control the old cluster sells nothing after its backup.)
const http = require('http');
const { check, defect, control, tmp, say, sleep, until, Cluster, THREE_NODES, QUICK, jar, write, read, must, command, succeed, urlOf, awaitRestore } = require('./lib');

check(async () => {
  const charged = new Map(), keyOf = {}, linkOf = {};
  const provider = http.createServer((request, response) => {
    let customer = '';
    request.on('data', data => customer += data).on('end', () => {
      const key = keyOf[customer] = request.headers['idempotency-key'];
      if (!charged.has(key)) charged.set(key, customer);
      response.end(`receipt of ${charged.get(key)}`);
    });
  });
  await new Promise(resolve => provider.listen(0, '127.0.0.1', resolve));
  const flags = [...QUICK, '--config', `payments=http://127.0.0.1:${provider.address().port}/`];
  const cluster = await Cluster.start(THREE_NODES, { apps: [await jar(`${__dirname}/types/Billing.java`)], flags }), { a } = cluster;
  async function sellTo(...customers) {
    for (const customer of customers) {
      await must(write(a, 'till/one/sell', { customer })); // under a fresh UUIDv7
      await until(30, () => keyOf[customer], `the charge of ${customer}`);
      linkOf[customer] = await must(read(a, `invoices/all/secretLinkOf?customer=${customer}`));
      say(`${customer} has the effect key ${keyOf[customer]} and the link ${linkOf[customer]}`);
    }
  }

  await sellTo('first');
  await sleep(2000); // Nothing is pending in the backup.
  await succeed(command('backup', `${tmp}/backup`, '--url', urlOf(a)));
  if (!control) await sellTo('ann', 'ben', 'cat');

  say('the cluster is lost, and restored');
  await awaitRestore(cluster);
  const purpose = /--replace/.test((await succeed(command('restore', '--help'))).output) ? ['--replace'] : [];
  await succeed(command('restore', `${tmp}/backup`, ...purpose, '--url', urlOf(a)));
  const later = ['xia', 'yan', 'zoe'];
  await sellTo(...later);

  const unpaid = later.filter(it => charged.get(keyOf[it]) !== it);
  const exposed = later.filter(it => Object.keys(linkOf).some(other => other !== it && linkOf[other] === linkOf[it]));
  if (unpaid.length || exposed.length) defect(`${unpaid.length} of 3 new charges had another customer's key and were never made, and ${exposed.length} of 3 secret links are another customer's`);
  return 'every turn had an id and an effect key of its own';
});
