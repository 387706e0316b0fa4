// Happens: a TypeScript object sends messages to a Java one, and a deploy retypes their argument from milliseconds to a Duration while some wait. It exits with 0, and each waiting 2000 ms is applied as 2000 s.
// Should: the deploy is refused, as it is when the sender is in Java. (With --control the jar has such a sender too.) This needs the package registry.
const { check, defect, control, say, until, Cluster, THREE_NODES, DEPLOYABLE, must, write, read, build, editedJar, deploy } = require('./lib/sources');

const COUNT = 400, SENDER = 'public void test() { object("meter", "test").send("charge", java.util.Map.of()); }';

check(async () => {
  const base = text => control ? text.replace('// a sender in Java', SENDER) : text;
  const first = [await editedJar('Meter.java', base), await build('phone.ts')];
  const next = [await editedJar('Meter.java', text => base(text).replace('long time', 'java.time.Duration time').replace('n + time', 'n + time.toMillis()')),
    await build('phone.ts', { edit: text => text.replace('time: 2000', 'time: "PT2S"') })];
  const { a } = await Cluster.start(THREE_NODES, { apps: first, ...DEPLOYABLE }), bill = () => must(read(a, 'meter/ann/bill'));
  await must(write(a, 'phone/ann/talk', { times: COUNT }));
  const { status, output } = await deploy(a, ...next);
  say(`the deploy exits with ${status}: ${output}`);
  if (status && /would not be certain/.test(output)) return 'the deploy was refused';
  if (status) throw new Error(output);
  if ((await bill())[0] === COUNT) throw new Error('no message was waiting any more');
  await until(120, async () => (await bill())[0] === COUNT, 'all messages');
  const [, millis] = await bill();
  if (millis !== 2000 * COUNT) defect(`${COUNT} calls of 2 s are billed as ${millis / 1000} s`);
  return 'the bill is right';
});
