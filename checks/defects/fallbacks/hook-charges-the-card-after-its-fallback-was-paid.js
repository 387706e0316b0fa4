// Happens: onEffect calls a till, which catches a card's rejection and charges a spare card, both independently. The hook throws. Its next attempt ends before the
// fallback, since the stock is closed for a while, so the card is asked anew. One purchase is paid by both cards. ac941e04 and d0b190cc charge once.
// Should: "A failure stands if the code that made the call catches it and then calls independently". (With --control the stock stays open. --all tries other shapes too.)
const { scenario, write, read, must, sleep, until } = require('./lib');
scenario(module, async ({ a }, control) => {
  const seen = await Promise.all((process.argv.includes('--all') ? ['open', 'between', 'covered'] : ['open']).map(async way => {
    const call = (what, args) => must(write(a, `shop/${way}-${what}`, args)), count = async role => (await must(read(a, `shop/${way}-${role}/lines`))).length;
    await call('spare/topUp', { amount: 100 });
    await call('post/close', { is: true });
    await call('buyer/begin', { way });
    await until(20, () => count('spare'), 'the fallback');
    await call('stock/close', { is: !control });
    await call('card/topUp', { amount: 1000 });
    await sleep(8000);
    await call('stock/close', { is: false });
    await call('post/close', { is: false });
    await until(40, () => count('buyer'));
    return { way, bought: await count('buyer'), card: await count('card'), spare: await count('spare') };
  }));
  return [seen.some(it => it.card + it.spare > 1), JSON.stringify(seen)];
});
