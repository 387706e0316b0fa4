// Happens: onPresence makes one independent call, and a read of 150 ms for each newcomer. 105 join at once. The batch is never split, so it times out for ever.
// Should: "A call's uncaught timeout loses nothing". (With --control that one call is an ordinary one.)
const { scenario, crowd, read, must, sleep } = require('./lib');
scenario(module, async ({ a }, x, control) => {
  const room = `hall/${x}-${control ? 'ordinary' : 'independent'}`;
  await crowd(a, room, 105);
  await sleep(45000);
  const began = Date.now(), known = Object.keys(await must(read(a, `${room}/here`))).length, readMs = Date.now() - began;
  return [known !== 105, `after 45 s the room has heard of ${known} of 105 sockets, and a read took ${readMs} ms`];
});
