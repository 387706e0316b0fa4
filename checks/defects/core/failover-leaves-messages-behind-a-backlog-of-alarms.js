// A node crashes while its shard works off many alarms of one instant. Other objects' saved messages, and their alarms of that moment, wait until the whole backlog has rung.
// After a failover, delivery should go on within 3 s, and within 40 s at worst, and an alarm should be delayed only as a call is.
// With --control the many alarms are not due yet. With --no-crash they are, and nothing fails. ALARMS varies their number.
const { check, defect, control, sleep, say, together, write, read, must, jar, Cluster, THREE_NODES } = require('../lib');
const { RTT, writeAll } = require('../lib/outage');
const { call, sendUntil, secondsUntilDelivered } = require('./lib/couriers');

const ALARMS = Number(process.env.ALARMS ?? 400000), TIMERS = 40, crashes = !process.argv.includes('--no-crash');

check(async () => {
  const { a, c } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '2', '--warm-up=false', ...RTT], heap: '1500m', apps: [await jar(`${__dirname}/types/Courier.java`)] });
  const midnight = Date.now() + 15000 + Math.round(ALARMS / 5);
  await writeAll(a, ALARMS, 3000, i => `courier/trial${i}/arm`, JSON.stringify({ at: control ? midnight + 86400e3 : midnight }));
  if (!control && Date.now() > midnight + 30000) throw new Error('the alarms took too long to set');
  say(`${ALARMS} alarms are set`);

  const at = Math.max(midnight, Date.now()) + 8000;
  await together(TIMERS, i => call(a, `timer${i}/arm`, { at: at + 100 * i }, 'a'));
  const acknowledged = await sendUntil(a, c, at);
  if (crashes) await a.kill();
  say(crashes ? 'a is killed' : 'the senders stop');
  await must(write(c, 'courier/trial0/receive', { count: 1 }));
  say('the shard takes writes');

  const seconds = await secondsUntilDelivered(c, acknowledged, at);
  await sleep(Math.max(0, at + 15000 - Date.now()));
  const late = (await together(TIMERS, i => must(read(c, `courier/timer${i}/late`)))).map((ms, i) => ms < 0 ? Date.now() - at - 100 * i : ms);
  const overdue = late.filter(ms => ms > 10000).length;
  const figures = `acknowledged messages were missing for ${seconds} s, and ${overdue} of ${TIMERS} unrelated alarms were over 10 s late, the latest by ${Math.round(Math.max(...late) / 1000)} s`;
  if (seconds > 40 || overdue) defect(figures);
  return figures;
}, 600);
