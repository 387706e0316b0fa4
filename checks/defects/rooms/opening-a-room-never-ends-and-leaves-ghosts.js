// Happens: a lobby opens a room, named by its count of rooms or by now(). The room's first change calls the lobby and aborts that turn, whose next attempt picks another name, and so on. There is no fault.
// Should: one request opens one room; "every transaction becomes the oldest in the end". (With --control the hook sends instead of calling.)
const { scenario, write, read, must, show, sleep } = require('./lib');
scenario(module, async ({ a }, control) => {
  const seen = await Promise.all(['count', 'time', 'random'].map(async naming => {
    const lobby = `lobby/${control ? 'sends' : 'calls'}${naming}`, answer = await write(a, `${lobby}/open`, { naming }, { seconds: 22 });
    await sleep(1000);
    return { naming, answer: show(answer), rooms: await must(read(a, `${lobby}/rooms`)) };
  }));
  return [seen.some(it => it.rooms !== 1), JSON.stringify(seen)];
});
