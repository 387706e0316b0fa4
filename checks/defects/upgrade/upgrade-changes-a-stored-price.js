// On the old release a contract stores Price.CURRENT, 999 cents, and keeps that when a later jar raises the constant to 1299. After Tenure alone is upgraded, the same contract answers 1299.
// It should still answer 999, or be refused (promises 29 and 99). With --control, the nodes restart on the old release.
const { check, defect, control, tmp, Cluster, THREE_NODES, QUICK, OLD, oldJar, jar, commandOf, succeed, urlOf, write, read, must, show } = require('./lib');
const fs = require('fs');

check(async () => {
  fs.writeFileSync(`${tmp}/Contract.java`, fs.readFileSync(`${__dirname}/types/Contract.java`, 'utf8').replace('999', '1299'));
  const { a, nodes } = await Cluster.start(THREE_NODES, { tree: OLD, apps: [await oldJar('Contract.java')], flags: [...QUICK, '--accept-unsigned-deploys'] });
  await must(write(a, 'contract/early/sign'));
  await succeed(commandOf(OLD, 'deploy', await jar(`${tmp}/Contract.java`, OLD), '--url', urlOf(a)));
  if (await must(write(a, 'contract/late/sign')) !== 1299 || await must(read(a, 'contract/early/price')) !== 999) throw new Error('the old release has other prices');
  await Promise.all(nodes.map(node => node.kill('SIGTERM')));
  await Promise.all(nodes.map(node => node.start({ tree: control ? OLD : '.' }).ready()));
  const after = await read(a, 'contract/early/price');
  if (after.status === 200 && after.body !== 999) defect(`a price that was saved and read as 999 is ${after.body} after the upgrade, with no write and no new jar`);
  return `the price is ${show(after)}`;
});
