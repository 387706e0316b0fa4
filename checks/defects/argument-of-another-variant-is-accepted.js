// An argument says that it is a Withdrawal, and a method that takes a Deposit runs with it as one.
// It should be a 400. --control names the right variant.
const { check, defect, control, write, refused, show, jar, Cluster, THREE_NODES } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar('Teller.java')], flags: ['--partitions', '1'], heap: '512m' });
  const answer = await write(a, 'teller/x/deposit', { entry: { '@type': control ? 'Deposit' : 'Withdrawal', amount: 5 } });
  if (control ? answer.status !== 200 : !refused(answer)) defect(`a ${control ? 'Deposit' : 'Withdrawal'} of 5, given to deposit, was answered with ${show(answer)}`);
  return `it was answered with ${show(answer)}`;
});
