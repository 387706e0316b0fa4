// Happens: a stored object has not yet written to its database, whose migration seeds a row with a random code. Each read runs the migration again and drops it, so each shows another code, and a call with the code just shown is rejected.
// Should: "Migrations stay done even if the call that met them only reads, or throws", and no client sees an unsaved write. (With --control the object has written a row before.)
const { check, defect, control, say, Cluster, THREE_NODES, SMALL, must, write, read, show, jar } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar('Club.java')], ...SMALL });
  await must(write(a, 'club/chess/rename', { to: 'Chess' }));
  if (control) await must(write(a, 'club/chess/addFounder', { name: 'ann' }));
  const codes = [await must(read(a, 'club/chess/invitation')), await must(read(a, 'club/chess/invitation')), await must(write(a, 'club/chess/invitation'))];
  const joined = await write(a, 'club/chess/join', { name: 'bob', code: codes[2] });
  say(`codes: ${codes}. Joining with the last: ${show(joined)}`);
  if (new Set(codes).size > 1 || joined.status !== 200) defect(`with no write between them, three reads of one row gave ${codes.join(', ')}`);
  return 'the row stayed the same';
});
