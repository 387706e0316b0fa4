// Happens: 160 kept TypeScript rooms of 10 MiB each share a few Node processes. A process that holds over 384 MiB is replaced after its next turn, with all its instances. So sockets close with 1012 again and again, without a fault, although no turn throws or passes a documented limit.
// Should: an instance ends only for a reason that docs/instances.md lists, so the sockets stay open. (With --control a room has 1 MiB.) This needs the package registry.
const { check, defect, control, say, sleep, together, Cluster, THREE_NODES, SMALL, build, npm } = require('./lib');

const ROOMS = 160;

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await build('big-rooms.ts')], ...SMALL });
  const closes = {};
  let isOver = false, echoes = 0;
  const clients = together(ROOMS, async i => {
    for (await sleep(i * 100); !isOver; await sleep(1000)) await new Promise(resolve => {
      const socket = new (npm('ws'))(`ws://127.0.0.1:${a.http}/v1/raw/room/r${i}?mib=${control ? 1 : 10}`);
      const pinging = setInterval(() => isOver ? socket.terminate() : socket.readyState === 1 && socket.send('ping'), 2000);
      socket.on('message', () => echoes++).on('error', () => {}).on('close', code => {
        if (!isOver) closes[code] = (closes[code] ?? 0) + 1;
        clearInterval(pinging); resolve();
      });
    });
  });
  await sleep(60000);
  isOver = true;
  await clients;
  say(`in a minute ${ROOMS} sockets got ${echoes} answers, and these closes: ${JSON.stringify(closes)}`);
  if (!echoes) throw new Error('no socket was served');
  if (closes[1012]) defect(`${ROOMS} sockets were closed with 1012 ${closes[1012]} times in a minute, without a fault`);
  return 'no instance has ended';
});
