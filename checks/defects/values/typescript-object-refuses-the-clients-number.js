// Happens: the TypeScript client passes a `number` between 2^53 and 1e21, such as Date.now() * 1e6, to a TypeScript method that takes a `number`. Most get 400, "has more digits than a number can hold".
// Should: the number arrives, as it does from 0.3.0's client. (With --control the numbers are below 2^53.) It needs the package registry.
const { check, defect, control, Cluster, THREE_NODES, build, client } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await build(`${__dirname}/types/samples.ts`)], flags: ['--warm-up=false'] });
  const { Tenure } = client();
  const samples = new Tenure({ edges: [`http://127.0.0.1:${a.http}`] }).object('samples', 's'), failures = [];
  for (let i = 0; i < 20; i++) {
    const nanos = (1799487962000 + i) * (control ? 1e3 : 1e6), result = await samples.call('record', { nanos }).catch(error => error.message);
    if (result !== nanos) failures.push(`${nanos}: ${result}`);
  }
  if (failures.length) defect(`${failures.length} of 20 numbers did not arrive, such as ${failures[0]}`);
  return 'all 20 numbers arrived';
});
