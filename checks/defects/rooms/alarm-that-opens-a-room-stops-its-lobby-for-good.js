// Happens: a lobby's alarm opens a room that is named by now(), whose onPresence calls the lobby. The alarm's turn starts afresh for ever, and the lobby answers no call. There is no fault.
// Should: promises 41 and 114. (With --control the hook sends instead of calling.)
const { scenario, write, read, must, sleep, show } = require('./lib');
scenario(module, async ({ a }, control) => {
  const lobby = `lobby/${control ? 'sends' : 'calls'}alarm`;
  await must(write(a, `${lobby}/schedule`));
  await sleep(4000);
  const answer = await read(a, `${lobby}/rooms`, { seconds: 60 });
  return [answer.body !== 1, `asked for up to 60 s how many rooms it has, the lobby said ${show(answer)}`];
});
