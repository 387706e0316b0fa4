// A store's wall clock is an hour ahead when its region is lost. Saved messages then wait while the new leader reads all alarms of that hour, at 1,280 a second.
// After a failover, delivery should go on within 40 s at worst, and a wrong wall clock should decide only about keys and alarms.
// With --control the clock is right. With --few it is wrong, and there are only 1,000 alarms. Needs a C compiler.
const fs = require('fs'), { execFileSync } = require('child_process');
const { check, defect, control, say, tmp, write, must, jar, STORES_APART } = require('../lib');
const { RTT, startCluster, writeAll } = require('../lib/outage');
const { sendUntil, secondsUntilDelivered } = require('./lib/couriers');

const ALARMS = process.argv.includes('--few') ? 1000 : 120000, HOUR = 3600e3;

check(async () => {
  execFileSync('cc', ['-shared', '-fPIC', '-o', `${tmp}/clock.so`, `${__dirname}/../lib/wall-clock.c`, '-ldl']);
  const setAhead = ms => fs.writeFileSync(`${tmp}/ahead`, BigInt64Array.of(BigInt(ms)), { flag: fs.constants.O_WRONLY | fs.constants.O_CREAT });
  setAhead(0);
  const { a, a1, c } = await startCluster(STORES_APART, { flags: ['--partitions', '2', '--warm-up=false', ...RTT], heap: '800m', apps: [await jar(`${__dirname}/types/Courier.java`)] },
    node => node.id === 'a1' ? { env: { LD_PRELOAD: `${tmp}/clock.so`, AHEAD_FILE: `${tmp}/ahead` } } : {});
  await writeAll(a, ALARMS, 3000, i => `courier/session${i}/arm`, JSON.stringify({ at: Date.now() + HOUR / 2 }));
  say(`${ALARMS} alarms are set for half an hour from now`);
  if (!control) setAhead(HOUR);

  const at = Date.now() + 12000, acknowledged = await sendUntil(a, c, at);
  await Promise.all([a.kill(), a1.kill()]);
  say('region a is killed');
  await must(write(c, 'courier/session0/receive', { count: 1 }));
  say('the shard takes writes');
  const seconds = await secondsUntilDelivered(c, acknowledged, at), figures = `acknowledged messages were missing for ${seconds} s`;
  if (seconds > 40) defect(figures);
  return figures;
}, 450);
