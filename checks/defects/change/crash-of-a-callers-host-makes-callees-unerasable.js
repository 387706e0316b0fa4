// Happens: alarms call other objects independently, and the callers' node is killed three times. All alarms finish, but some callees never hear that they may drop their copies of the results. Every `erase` of those exits with 1, naming work that is not under way, and leaves the text.
// Should: once the work has ended, `erase` removes the text and exits with 0. With --control no node is killed.
const fs = require('fs'), path = require('path');
const { check, defect, control, tmp, say, sleep, until, together, Cluster, THREE_NODES, jar, write, read, must } = require('../lib');
const { search } = require('../lib/search');
const { QUICK, operate } = require('./lib/operate');

const CLIENTS = 40, EACH = 30, KILLS = 3, PEOPLE = CLIENTS * EACH;
const forAll = (fn, from = 0, to = PEOPLE) => together(CLIENTS, async first => { for (let i = from + first; i < to; i += CLIENTS) await fn(i); });

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: QUICK, heap: '512m', apps: [await jar(path.join(__dirname, 'types/Person.java'))] }), { a, b } = cluster;
  await forAll(async i => { await must(write(b, `person/${i}/setAddress`, { text: `ADDRESS-${i}.` })); await must(write(a, `person/clerk-${i}/setAddress`, { text: '' })); });
  for (let from = 0; from < PEOPLE; from += PEOPLE / KILLS) {
    const reminders = forAll(i => must(write(b, `person/clerk-${i}/remind`, { whom: `${i}`, next: 'finish' })), from, from + PEOPLE / KILLS);
    await until(60, async () => await must(read(b, `person/${from + 2 * CLIENTS}/lookups`)), 'the first alarms');
    if (!control) await a.kill().then(() => a.start().ready());
    await reminders;
    await sleep(3000);
  }
  await forAll(i => until(60, async () => await must(read(b, `person/${i}/lookups`)) === 1, `the alarm of clerk-${i}`));
  await sleep(20000);
  say(`all ${PEOPLE} alarms have made their calls`);

  fs.writeFileSync(`${tmp}/list`, Array.from({ length: PEOPLE }, (_, i) => `person/${i}\nperson/clerk-${i}\n`).join(''));
  for (let run = 1; ; run++) {
    const { status, output } = await operate(b, ['erase', '--from', `${tmp}/list`]), left = search(/ADDRESS-\d+\./g, cluster.nodes.map(it => it.data));
    if (status === 0 && !left.size) return `run ${run} has erased all`;
    if (run === 2) defect(`a second erase exits with ${status}, names ${output.match(/still has messages/g)?.length ?? 0} objects, and leaves ${left.size} addresses, such as ${[...left.keys()][0]}`);
  }
});
