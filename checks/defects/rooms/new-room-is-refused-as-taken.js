// Happens: a lobby refuses a name that it lists, and otherwise calls the new room, whose onPresence tells the lobby its count. The only request ever made for a name gets 409 "taken" with applied: "no", and leaves the name listed. There is no fault.
// Should: promises 16 and 36; a turn that starts afresh "notices nothing". (With --control the hook sends instead of calling.)
const { scenario, write, read, must, together } = require('./lib');
scenario(module, async ({ a }, control) => {
  const seen = await together(5, async i => {
    const name = `${control ? 'sends' : 'calls'}new${i}`, answer = await write(a, `lobby/${name}/create`, { title: 'chess' });
    return { status: answer.status, applied: answer.body?.applied, listed: await must(read(a, `lobby/${name}/rooms`)), title: await must(read(a, `room/${name}-chess/title`)) };
  });
  return [seen.some(it => it.status === 409), `${seen.filter(it => it.status === 409).length} of 5 new names were refused: ${JSON.stringify(seen[0])}`];
});
