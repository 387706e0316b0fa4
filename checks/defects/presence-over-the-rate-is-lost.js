// A TypeScript viewer moves faster than --max-rate-per-caller allows, and then rests. The others see an old presence for good, and nobody is told.
// The latest should win. --control moves slowly.
const { check, defect, control, sleep, until, Cluster, THREE_NODES } = require('./lib');
const { typeScriptClient } = require('./lib/clients'), { npm } = require('./lib/yjs');

check(async () => {
  globalThis.WebSocket ??= npm('ws');
  const { a, b } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1', '--max-rate-per-caller', '20'], heap: '512m' });
  let id, peers = {};
  (await typeScriptClient(b)).object('chat', 'x').subscribe({ onPresence: view => peers = view.peers });
  const mover = (await typeScriptClient(a)).object('chat', 'x').subscribe({ onPresence: view => id = view.id });
  await until(20, () => id in peers, 'both viewers');
  // The last frame of a burst may get through by chance, so there are several.
  for (let last = 100; last <= (control ? 100 : 500); last += 100) {
    for (let x = last - 99; x <= last; x++) {
      mover.setPresence({ x });
      if (control) await sleep(100);
    }
    if (!await until(25, () => peers[id]?.x === last)) defect(`25 s after the last presence, ${last}, the other viewer saw ${JSON.stringify(peers[id])}`);
  }
  return 'the other viewer saw the last presence';
});
