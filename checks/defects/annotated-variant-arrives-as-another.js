// Happens: an argument whose type has @JsonTypeInfo is sent without its name, by a message, by a call between objects and by the Java client. With a defaultImpl, a withdrawal is applied as a deposit. (Without one, such an argument is always refused.)
// Should: it arrives as the variant that was sent, or its sender is refused. With --control the same values are members of a record.
const run = require('util').promisify(require('child_process').execFile), path = require('path');
const { check, judge, control, tmp, say, until, jar, Cluster, THREE_NODES, write, read, must, refused, show } = require('./lib');
const { java } = require('./lib/clients');

check(async () => {
  const app = await jar('Purse.java'), { a } = await Cluster.start(THREE_NODES, { apps: [app] }), wrong = [];
  const heard = name => must(read(a, `purse/${name}/heard`));
  async function expect(what, name, wanted) {
    await until(30, async () => (await heard(name)).length >= wanted.length);
    const got = await heard(name);
    say(`${what}: ${JSON.stringify(got)}`);
    if (String(got) !== String(wanted)) wrong.push(`${what} of ${wanted} was acknowledged, and the receiver has applied ${JSON.stringify(got)}`);
  }
  for (const [what, method, wanted] of [['a message', 'sendWithdrawal', ['Withdrawal[cents=5]']], ['a call', 'callWithdrawal', ['Withdrawal[cents=5]']]]) {
    const answer = await write(a, `purse/from-${method}/${method}`, { to: method, wrap: control });
    if (answer.status === 200) await expect(what, method, wanted);
    else if (control || !refused(answer)) throw new Error(`${what} got ${show(answer)}`);
  }

  const classPath = `tools/target/lib/*:${app}:${tmp}`;
  await run(`${java()}c`, ['-parameters', '-cp', classPath, '-d', tmp, path.join(__dirname, 'lib/PurseCalls.java')]);
  const { stdout } = await run(java(), ['-Xmx256m', '-cp', classPath, 'PurseCalls', `http://127.0.0.1:${a.http}`, String(control)]);
  if (stdout === 'acknowledged') await expect("the Java client's call", 'java', ['Withdrawal[cents=5]']);
  else say(`the Java client: ${stdout}`);
  return judge(wrong);
});
