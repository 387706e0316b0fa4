// Happens: a room's onPresence calls another object. A call from a third object wakes the room, and runs before the `first` change, which then erases what that confirmed call wrote. There is no fault.
// Should: "Each activation begins with a `first` change, which ... is queued ahead of the call that woke the object." (With --control the hook sends a message instead of calling.)
const path = require('path');
const { check, defect, control, sleep, Cluster, THREE_NODES, jar, write, read, must } = require('../lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--warm-up=false'], apps: [await jar(path.join(__dirname, 'types/Hall.java'))] });
  await sleep(8000);
  const wrong = [];
  for (let i = 0; i < 10; i++) {
    const room = `room${i}-${control ? 'sends' : 'calls'}`;
    const invitation = write(a, `hall/host${i}/invite`, { room }), answer = await invitation;
    // A hook that calls in its first change is barred, and the caller must be told why.
    if (!control && answer.status === 500 && answer.body.detail.includes('Use send in place of call')) continue;
    await must(invitation);
    const seen = await must(read(a, `hall/${room}/look`));
    if (seen.turns[0] !== 'first') wrong.push(seen);
  }
  if (wrong.length) defect(`in ${wrong.length} of 10 new rooms the call ran before the first change: ${JSON.stringify(wrong[0])}`);
  return 'all 10 rooms began with the first change, or refused the call and said why';
});
