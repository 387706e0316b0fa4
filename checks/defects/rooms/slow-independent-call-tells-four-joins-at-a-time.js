// Happens: onPresence makes one independent call for each batch, which takes 1.7 s. Batches then never grow beyond four ids, so 200 joins need 85 s, and hold the room all that time.
// Should: the room soon knows of all 200, as on ac941e04. (With --control the call is a part of the turn.)
const { scenario, read, must, together, connect, until } = require('./lib');
scenario(module, async ({ a }, control) => {
  const room = `arena/${control ? 'part' : 'independent'}`;
  await together(200, () => connect(a, room));
  let seen;
  await until(30, async () => (seen = await must(read(a, `${room}/look`))).online === 200);
  return [seen.online < 200, `of 200 sockets, within 30 s: ${JSON.stringify(seen)}`];
});
