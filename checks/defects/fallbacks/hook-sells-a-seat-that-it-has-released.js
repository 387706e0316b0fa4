// Happens: onEffect holds a seat independently, and its till's charge is rejected. It releases the seat independently, and throws an exception of its own.
// A later attempt gets the hold's first answer, charges the card and ends, though the seat is released. ac941e04 does so too, and d0b190cc charges nothing.
// Should: no run counts that rests on an undone call (EarlierAttempts.reliesOnUndoneCall). (With --control the hook throws the rejection itself.)
const { scenario, write, read, must, until } = require('./lib');
scenario(module, async ({ a }, control) => {
  const way = control ? 'undocause' : 'undo', lines = role => must(read(a, `shop/${way}-${role}/lines`));
  await must(write(a, `shop/${way}-buyer/begin`, { way }));
  await until(20, async () => (await lines('seat')).includes('released'), 'the release');
  await must(write(a, `shop/${way}-card/topUp`, { amount: 1000 }));
  const isBought = Boolean(await until(20, async () => (await lines('buyer')).length)), seat = await lines('seat');
  return [isBought && seat.at(-1) !== 'held', JSON.stringify({ isBought, seat, card: await lines('card') })];
});
