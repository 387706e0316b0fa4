// An edge refuses a TypeScript subscription for good, because onConnect throws or its URL is too long. The client reconnects for ever, and tells nobody.
// `closed` should reject, as the Java client's does. With --control the object refuses with Rejected.
const { check, defect, control, sleep, jar, Cluster, THREE_NODES } = require('./lib');
const { typeScriptClient } = require('./lib/clients'), { npm } = require('./lib/yjs');

check(async () => {
  globalThis.WebSocket ??= npm('ws');
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar('Porter.java')], flags: ['--partitions', '1'], heap: '512m' }), tenure = await typeScriptClient(a);
  const tickets = control ? { 'a wrong ticket': '8' } : { 'an onConnect that throws': 'seven', 'a long URL': '7'.repeat(70000) }, hidden = [];
  for (const [what, ticket] of Object.entries(tickets)) {
    const subscription = tenure.object('porter', 'x').subscribe({ parameters: { ticket } });
    if (await Promise.race([subscription.closed.catch(() => false), sleep(20000).then(() => true)])) hidden.push(what);
    subscription.close();
  }
  if (hidden.length) defect(`after 20 s the subscriber had not been told of ${hidden.join(', nor of ')}`);
  return 'each refusal ended its subscription with an error';
});
