// Happens: a leader's links to a follower and to an edge stall in the middle of `restore --object`. A socket of that edge gets an event with the data null, and no reset.
// Should: the socket gets a reset. (With --control those links do not stall.)
const { check, defect, control, tmp, sleep, until, Cluster, STORES_APART, QUICK, jarOf, write, must, connect, command, succeed, urlOf } = require('./lib');

const STATE_BYTES = 400_000;

check(async () => {
  const cluster = await Cluster.start({ ...STORES_APART, c2: 'edge' }, { apps: [await jarOf('Rent.java')], flags: QUICK, heap: '512m', relayed: true });
  const { a, c2 } = cluster;
  await must(write(a, 'tenant/ann/file', { from: 0, count: 3 }));
  await succeed(command('backup', `${tmp}/backup`, '--url', urlOf(a)));
  await must(write(a, 'tenant/ann/file', { from: 3, count: 1 }));
  const socket = await connect(c2, 'tenant/ann');

  // The host sends the state to its leader twice: to store it aside, and to copy it into place.
  let sentBytes = 0, stall;
  cluster.delay = async (link, bytes) => {
    if (link === 'a>a1' && (sentBytes += bytes) > 1.5 * STATE_BYTES && !stall) {
      await sleep(600);
      stall = sleep(control ? 0 : 8000);
    } else if (link === 'a1>c2' || (link.endsWith('>c1') && (link !== 'c2>c1' || bytes > 10_000))) {
      await stall;
    }
  };
  await succeed(command('restore', `${tmp}/backup`, '--object', 'tenant/ann', '--url', urlOf(a)));
  if (!stall) throw new Error('the state did not pass from a to a1');

  const [frame] = await until(60, () => /{"t":"(event|reset)".*?}/.exec(socket.text), 'an event or a reset');
  if (!frame.includes('reset')) defect(`the socket got ${frame}`);
  return `the socket got ${frame}`;
});
