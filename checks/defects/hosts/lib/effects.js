const fs = require('fs'), path = require('path'), https = require('https'), { execFileSync } = require('child_process');
const { defect, control, tmp, say, sleep, until, Cluster, jar, write, read, request, must } = require('.');

/** One of two hosts has no free descriptor for 2 s, during its first effect. Later orders must be paid. */
module.exports = async function paysAfterTheFault(shared) {
  const app = await jar(path.join(__dirname, '../types/Order.java')), quiet = { cwd: tmp, stdio: 'ignore' };
  execFileSync('openssl', 'req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=bank -addext subjectAltName=IP:127.0.0.1'.split(' '), quiet);
  execFileSync('keytool', '-importcert -noprompt -file cert.pem -keystore trust.p12 -storepass changeit'.split(' '), quiet);
  process.env.JAVA_TOOL_OPTIONS = `-Djavax.net.ssl.trustStore=${tmp}/trust.p12 -Djavax.net.ssl.trustStorePassword=changeit`;
  const bank = https.createServer({ key: fs.readFileSync(`${tmp}/key.pem`), cert: fs.readFileSync(`${tmp}/cert.pem`) }, (_, answer) => answer.end('receipt')).listen(0, '127.0.0.1');
  const { a } = await Cluster.start({ a: 'edge,host,store,coordinator', b: 'host,store,coordinator', c: 'store,coordinator' }, { apps: [app] });
  const checkOut = name => must(write(a, `order/${name}/checkOut`, { url: `https://127.0.0.1:${bank.address().port}/`, shared }));
  const status = name => must(read(a, `order/${name}/status`));
  const isPaid = (name, seconds) => until(seconds, async () => (await status(name)).includes('receipt'));
  const usual = /open files +(\d+)/.exec(fs.readFileSync(`/proc/${a.child.pid}/limits`, 'utf8'))[1];
  const limit = most => execFileSync('prlimit', ['--pid', `${a.child.pid}`, `--nofile=${most}:`]);
  await sleep(25000); // for the warm-up
  if (control) await checkOut('early').then(() => isPaid('early', 20));
  await status('first');
  limit(3);
  await checkOut('first');
  await sleep(2000);
  limit(usual);
  say('the fault is over');
  await sleep(5000);
  await checkOut('later');
  if (await isPaid('later', 70)) return `a later order is paid, and the first is: ${await isPaid('first', 20) ? 'paid' : await status('first')}`;
  const ready = await request(a, 'GET', '/readyz');
  say([...new Set(fs.readFileSync(`${a.data}.log`, 'utf8').match(/(?:java|sun)[\w.]+(?:Exception|Error): .{0,130}/g))].slice(-6).join('\n'));
  defect(`75 s after the fault, an order from after it is "${await status('later')}", the first "${await status('first')}", and /readyz says ${ready.status} ${ready.text.slice(0, 80)}`);
};
