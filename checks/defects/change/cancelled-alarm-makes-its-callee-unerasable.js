// Happens: an alarm calls another object independently, meets a timeout in its next call, and is then cleared. The callee keeps its copy of the result for good: it outlasts the callee's deletion and --erase-within, and every `erase` exits with 1, naming work that is not under way.
// Should: the text is gone by the deadline, and `erase` removes it and exits with 0. With --control the alarm throws instead of meeting a timeout.
const path = require('path');
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, jar, write, read, must } = require('../lib');
const { search, listed } = require('../lib/search');
const { QUICK, operate } = require('./lib/operate');

const WINDOW_S = 8, DEADLINE_S = 20;

check(async () => {
  const flags = [...QUICK, `--key-window=${WINDOW_S}s`, `--erase-within=${DEADLINE_S}s`];
  const cluster = await Cluster.start(THREE_NODES, { flags, heap: '512m', apps: [await jar(path.join(__dirname, 'types/Person.java'))] }), { a } = cluster;
  const alarm = { whom: 'ann', next: control ? 'throw' : 'timeout' }, wrong = [], left = () => search(/ADDRESS\./g, cluster.nodes.map(it => it.data));
  await must(write(a, 'person/ann/setAddress', { text: 'ADDRESS.' }));
  await must(write(a, 'person/clerk/remind', alarm));
  await until(30, async () => await must(read(a, 'person/ann/lookups')) > 0, "the alarm's call");
  await sleep(2000);
  await must(write(a, 'person/clerk/cancel', alarm));
  await must(write(a, 'person/ann/leave'));
  say('the alarm is cleared, and ann has deleted itself');
  await sleep((3 * WINDOW_S + DEADLINE_S + 10) * 1000);
  if (left().size) wrong.push(`past the key window and the deadline there is ${listed(left())}`);

  for (let run = 1; run <= 2; run++) {
    const erase = await operate(a, ['erase', 'person/clerk', 'person/ann']);
    if (erase.status === 0 && !left().size) break;
    if (run === 2) wrong.push(`a second erase of both objects exits with ${erase.status}, says "${/^- .*still.*?\./m.exec(erase.output)?.[0]}", and leaves ${listed(left())}`);
  }
  if (wrong.length) defect(wrong.join('; '));
  return 'the text is gone, and erase exits with 0';
});
