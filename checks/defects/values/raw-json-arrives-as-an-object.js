// Happens: under Node 24 or 26, a result with JSON.rawJSON("1.10") arrives as {"rawJSON":"1.10"}. Set TENURE_NODE to such a Node.
// Should: it arrives as the number, as from JSON.stringify, or fails the turn. (--control returns a plain number.)
const { check, defect, control, Cluster, THREE_NODES, build, run, write, show } = require('./lib');

check(async () => {
  if ((await run(process.env.TENURE_NODE ?? 'node', ['-e', 'JSON.rawJSON("1")'])).status) throw new Error('set TENURE_NODE to a Node that has JSON.rawJSON');
  const { a } = await Cluster.start(THREE_NODES, { apps: [await build(`${__dirname}/types/raw-json.ts`)], flags: ['--warm-up=false'] });
  const answer = await write(a, 'price/p/get', { raw: !control });
  if (answer.status === 200 && answer.body.euros !== 1.1) defect(`the result arrived as ${answer.text}`);
  return `the result is ${show(answer)}`;
});
