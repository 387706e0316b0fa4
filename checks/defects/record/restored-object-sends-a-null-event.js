// Happens: during `restore --object`, a follower is cut off between the restore's first two commits. An edge that cannot reach the shard's leader reads the missed events from that follower.
// Its socket gets an event with the data null, and no reset, so it keeps the old state. Should: every socket gets a reset (promise 97). (--control leaves the follower's links alone.)
const path = require('path'), { spawn } = require('child_process'), { once } = require('events');
const { check, defect, control, tmp, children, sleep, until, say, Cluster, jar, write, read, must } = require('../lib');
const { socket } = require('../../outside/operators/wire');

const STORE = 'store,coordinator';

async function tenure(node, args, onOutput = () => {}) {
  const child = spawn('./tenure', [...args, '--url', `http://127.0.0.1:${node.http}`]);
  let output = '';
  children.push(child);
  for (const stream of [child.stdout, child.stderr]) stream.on('data', data => { output += data; onOutput(`${data}`); });
  if ((await once(child, 'close'))[0]) throw new Error(`${args[0]} failed: ${output.slice(-200)}`);
}

check(async () => {
  const cluster = await Cluster.start({ a: 'edge,host', a1: STORE, b1: STORE, c1: STORE, c: 'edge' },
    { relayed: true, heap: '512m', flags: ['--warm-up=false', '--no-detours', '--rtt', 'a-b=150,a-c=150,b-c=150'], apps: [await jar(path.join(__dirname, 'types/Form.java'))] });
  const { a, a1, b1, c1, c } = cluster, backup = path.join(tmp, 'backup'), frames = [];
  await must(write(a, 'form/x/edit'));
  await tenure(a1, ['backup', backup]);
  socket(c.http, '/v1/objects/form/x', frame => frames.push(frame), () => {});
  await until(20, () => frames.length, 'the hello');
  // The gap between the two commits is one round trip, so the cut comes a little later each time.
  for (let delay = 350; delay <= 1000; delay += 65) {
    const version = await must(write(a, 'form/x/edit'));
    await until(20, () => frames.some(frame => frame.data === version), 'the event');
    frames.length = 0;
    cluster.cut(c, [a1]);
    let cutting;
    await tenure(a, ['restore', backup, '--object', 'form/x'], text => {
      if (text.includes('Replacing') && !control) cutting = sleep(delay).then(() => cluster.cut(c1, [a1, b1]));
    });
    await cutting;
    await until(4, () => frames.length);
    cluster.heal();
    await sleep(4000);
    await until(20, () => frames.length, 'news of the restore');
    say(`${delay} ms: ${JSON.stringify(frames)}`);
    if (!await until(10, () => frames.some(frame => frame.t === 'reset'))) {
      defect(`the state went from version ${version} back to ${await must(read(a, 'form/x/version'))}, and the socket got only ${JSON.stringify(frames)}`);
    }
  }
  return 'the socket got a reset after each restore';
});
