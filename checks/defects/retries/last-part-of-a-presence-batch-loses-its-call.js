// Happens: onPresence tells a directory its count independently, and makes a call for each newcomer. 130 join at once. The last count is swallowed, so the directory keeps a lower one.
// Should: the last change that commits reaches the directory last. (With --control 90 join, so the batch is not split.)
const { scenario, crowd, lines, read, must, sleep, until } = require('./lib');
scenario(module, async ({ a }, x, control) => {
  const room = `lobby/${x}-listed`, size = control ? 90 : 130;
  await crowd(a, room, size);
  await until(60, async () => Object.keys(await must(read(a, `${room}/here`))).length === size, 'all joins');
  await sleep(3000);
  const told = await lines(a, `${x}-directory`);
  return [told.at(-1) !== `online: ${size}`, `${size} are online, and the directory was told ${JSON.stringify(told)}`];
});
