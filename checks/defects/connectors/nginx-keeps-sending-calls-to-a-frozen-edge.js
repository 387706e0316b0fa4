// Happens: behind deploy/nginx.conf, one of three nodes freezes. nginx goes on giving it every third request, over its pooled connections, where each hangs until the client gives up. Long after the failover, a third of the writes take over 10 s.
// Should: writes resume within 10 s, since two edges, hosts and replicas are sound. (With --control the node is killed instead.)
process.env.NODE_TLS_REJECT_UNAUTHORIZED = '0'; // for this script's own nginx
const { check, defect, control, say, sleep, together, behindNginx, token, typescriptClient, QUICK } = require('./lib');

check(async () => {
  const { Tenure } = typescriptClient(), { front, c } = await behindNginx({ flags: QUICK });
  const tenure = new Tenure({ edges: `https://localhost:${front.http}`, token: token('ann', 'write:*/*') });
  const add = i => tenure.object('counter', `c${i}`).call('add', { by: 1 }), waits = [];
  await together(150, add); // as any busy site does, this fills nginx's pool
  c.child.kill(control ? 'SIGKILL' : 'SIGSTOP');
  await sleep(12000);
  let failed = 0;
  const end = Date.now() + 25000;
  await together(10, async i => {
    for (let began; (began = Date.now()) < end; await sleep(100)) {
      await add(i).catch(() => failed++);
      waits.push(Date.now() - began);
    }
  });
  const slow = waits.filter(wait => wait > 10000).length;
  say(`${waits.length} writes began 12 to 37 s after the fault; ${failed} failed; the longest took ${Math.max(...waits)} ms`);
  if (slow) defect(`${slow} of them took over 10 s`);
  return 'none took over 10 s';
});
