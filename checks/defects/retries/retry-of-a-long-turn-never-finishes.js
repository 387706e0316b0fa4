// Happens: a turn calls for 5.6 s, passes now() to an independent call, and meets one timeout. Every retry gets 504, though nothing is busy any more.
// Should: the retry finishes the turn. (With --control the call passes no time.)
const { scenario, once, lines, write, must, sleep } = require('./lib');
scenario(module, async ({ a }, x, control) => {
  const buy = () => once(a, `shop/${x}-shop/slowBuy`, { passesTime: !control }, 'order');
  await must(write(a, `shop/${x}-books/work`, { millis: 0 }));
  const first = buy();
  await sleep(4500);
  await write(a, `shop/${x}-books/work`, { millis: 4500 });
  const statuses = [(await first).status];
  if (statuses[0] !== 504 || !(await lines(a, `${x}-card`)).length) throw new Error(`the first attempt got ${statuses}`);
  while (statuses.length < 5 && statuses.at(-1) !== 200) { const answer = await buy(); statuses.push(answer.status); await sleep(2000); }
  return [statuses.at(-1) !== 200, `the attempts got ${statuses}, and the card has ${JSON.stringify(await lines(a, `${x}-card`))}`];
});
