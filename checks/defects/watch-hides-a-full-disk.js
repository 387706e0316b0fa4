// `watch --count 3` writes to a full disk. It stops at the first event, says nothing and exits with 0.
// It should say so, and exit with another status. --control writes to a file that has room.
const { spawn } = require('child_process'), { once } = require('events'), fs = require('fs');
const { check, defect, control, tmp, children, write, must, Cluster, THREE_NODES } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m' }), file = control ? `${tmp}/events` : '/dev/full';
  for (const text of ['one', 'two', 'three']) await must(write(a, 'chat/x/post', { text, author: 'ada' }));
  const watch = spawn('./tenure', ['watch', 'chat/x', '--edge', `http://127.0.0.1:${a.http}`, '--after', '0', '--count', '3'], { stdio: ['ignore', fs.openSync(file, 'w'), 'inherit'] });
  children.push(watch);
  const [status] = await once(watch, 'exit'), saved = control ? fs.readFileSync(file, 'utf8').trim().split('\n').length : 0;
  if ((status === 0) !== (saved === 3)) defect(`watch saved ${saved} of 3 events, and exited with ${status}`);
  return `watch saved ${saved} events, and exited with ${status}`;
});
