// Happens: onEffect calls a shop, and would catch its rejection. The shop's independent charge waits 1 s, and is rejected after 2 s. Each retry finds that rejection, has the charge run again, and times out again, so the hook never takes effect. There is no fault.
// Should: the first retry "gets its first answer", and the hook takes effect once. (With --control a message runs the same code.)
const path = require('path');
const { check, defect, control, sleep, until, Cluster, THREE_NODES, jar, write, read, must } = require('../lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--warm-up=false'], apps: [await jar(path.join(__dirname, 'types/Sale.java'))] });
  await sleep(6000);
  await must(write(a, 'sale/slow-buyer/begin', { byMessage: control }));
  const began = Date.now(), lines = () => must(read(a, 'sale/slow-buyer/lines'));
  if (!await until(75, async () => (await lines()).length)) defect('after 75 s the hook has not taken effect');
  return `${await lines()} after ${Math.round((Date.now() - began) / 1000)} s`;
});
