// Happens: onEffect calls a shop, which charges a card independently. The card notes the try independently, and rejects. The hook throws, and goes on throwing after the card is topped up.
// Should: promise 42, and "A hook that has thrown makes its failed calls anew". (With --control the card notes nothing. --all tries other shapes too.)
const { scenario, write, read, must, sleep, until } = require('./lib');
scenario(module, async ({ a }, control) => {
  const ways = control ? ['plain'] : process.argv.includes('--all') ? ['audited', 'direct', 'deep', 'free', 'boolean', 'logged', 'wrapped', 'other', 'timed'] : ['audited'];
  const seen = await Promise.all(ways.map(async way => {
    await must(write(a, `shop/${way}-buyer/begin`, { way }));
    await sleep(5000);
    await must(write(a, `shop/${way}-card/topUp`, { amount: 1000 }));
    const bought = await until(40, async () => { await sleep(900); return (await must(read(a, `shop/${way}-buyer/lines`))).filter(line => line === 'bought').length; }) ?? 0;
    return { way, bought, charges: (await must(read(a, `shop/${way}-card/lines`))).length };
  }));
  return [seen.some(it => it.bought !== 1 || it.charges !== 1), JSON.stringify(seen)];
});
