// Happens: onPresence passes each newcomer's id and now() to an independent call. 130 sockets join at once, with no fault and no throw, and many calls apply twice.
// Should: promise 38, and "It may pass now()". (With --control the call passes only the id.)
const { scenario, crowd, lines, read, must, until } = require('./lib');
scenario(module, async ({ a }, x, control) => {
  const room = `lobby/${x}-${control ? 'plain' : 'timed'}`;
  await crowd(a, room, 130);
  await until(60, async () => Object.keys(await must(read(a, `${room}/here`))).length === 130, 'all joins');
  const card = await lines(a, `${x}-card`), twice = card.map(it => it.split(' ')[0]).find((id, i, ids) => ids.indexOf(id) < i);
  return [card.length !== 130, `130 joins made ${card.length} entries ${JSON.stringify(card.filter(it => it.startsWith(twice)))}`];
});
