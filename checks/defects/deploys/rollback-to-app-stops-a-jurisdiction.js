// `deploy --rollback` returns to the code of --app, although some hosts were started without --app, as the manual allows. It exits with 0, and those hosts serve nothing from then on.
// It should exit with 1 and affect no object, as for any code that a host cannot load. With --control every host has --app.
const { spawn } = require('child_process'), fs = require('fs');
const { check, defect, control, say, children, Cluster, QUICK, operate, mustOperate, javaJar, write, must, show, request } = require('./lib/commands');

const source = n => `public class Till extends DurableObject { private final Cell<Long> sum = cell("sum", 0L); public String add() { return "version ${n}: " + sum.update(it -> it + 1); } }`;

check(async () => {
  const first = await javaJar('Till', source(1)), second = await javaJar('Till', source(2));
  const cluster = await Cluster.start({ a: 'edge,host,store,coordinator', b: 'store,coordinator', c: 'store,coordinator' }, { apps: [first], flags: QUICK }), { a } = cluster;
  await must(write(a, 'till/plain/add'));
  await mustOperate(a, ['deploy', second]);

  // The cluster grows into a further region, whose node gets its code from the cluster.
  const d = cluster.add('d', 'edge,host,store'), log = fs.openSync(`${d.data}.log`, 'a');
  children.push(d.child = spawn('./tenure', ['node', '--id=d', '--region=d', `--roles=${d.roles}`, `--data=${d.data}`, '--cores=2', `--listen=127.0.0.1:${d.port}`, `--http=127.0.0.1:${d.http}`,
    `--seeds=127.0.0.1:${a.port}`, `--cluster-id=${cluster.id}`, ...QUICK, ...control ? [`--app=${first}`, '--app=examples/quillroom/target/quillroom.jar'] : []], { stdio: ['ignore', log, log], env: { ...process.env, JDK_JAVA_OPTIONS: '-Xmx1g' } }));
  await d.ready();
  await mustOperate(a, ['jurisdiction', 'add', 'eu', '--regions=b,c,d', '--prefix=eu/']);
  say(await must(write(a, 'till/eu%2F1/add')));

  const rollback = await operate(a, ['deploy', '--rollback']);
  say(rollback.output);
  const answer = await write(a, 'till/eu%2F1/add', {}, { seconds: 60 });
  if (answer.status === 200) return `the rollback gave ${rollback.status}, and the object answers ${answer.text}`;
  const status = await operate(a, ['status']);
  say(status.output.split('\n\n')[0]);
  defect(`the rollback exited with ${rollback.status} ("${rollback.lastLine}"), and for 60 s the object gave only ${show(answer)}. /readyz of d: ${(await request(d, 'GET', '/readyz')).text}`);
});
