// Happens: a class is used like an enum, with BASIC(10) and PRO(20). A deploy raises them to 20 and 30. A stored PRO reads as BASIC, and the next write saves that.
// Should: "There the name decides, as for an enum" (docs/values.md; 29, 30). (With --control BASIC rises to 19.)
const fs = require('fs'), path = require('path'), run = require('util').promisify(require('child_process').execFile);
const { check, defect, control, tmp, Cluster, THREE_NODES, jar, write, read, must, show } = require('./lib');

function release(basic, pro) {
  const source = path.join(fs.mkdtempSync(`${tmp}/release-`), 'Customer.java');
  fs.writeFileSync(source, fs.readFileSync(path.join(__dirname, 'types/Customer.java'), 'utf8').replace('/*basic*/ 10', basic).replace('/*pro*/ 20', pro));
  return jar(source);
}

check(async () => {
  const [first, second, third] = await Promise.all([release(10, 20), release(control ? 19 : 20, 30), release(25, 35)]);
  const { a } = await Cluster.start(THREE_NODES, { apps: [first], flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  const deploy = file => run('./tenure', ['deploy', file, '--url', `http://127.0.0.1:${a.http}`]);
  await must(write(a, 'customer/ann/buyPro'));
  if (await must(read(a, 'customer/ann/plan')) !== 'PRO') throw new Error('PRO was not stored');
  await deploy(second);
  const after = await read(a, 'customer/ann/plan');
  await must(write(a, 'customer/ann/visit'));
  await deploy(third);
  const later = await read(a, 'customer/ann/plan');
  if (after.body !== 'PRO' || later.body !== 'PRO') defect(`PRO was stored. After the deploy it reads as ${show(after)}, and after a visit and a further deploy as ${show(later)}`);
  return 'PRO stays PRO';
});
