// Happens: one turn calls disarm and then arm on an object whose alarm is half done. The alarm has its old time, rings once and charges twice.
// Should: "An alarm that has the same time before and after a turn is still the same", and "A call is part of its turn". (With --control one call does both.)
const { scenario, lines, write, must, sleep, until } = require('./lib');
scenario(module, async ({ a }, x, control) => {
  await must(write(a, `shop/${x}-books/work`, { millis: 0 }));
  const busy = write(a, `shop/${x}-books/work`, { millis: 4500 });
  await sleep(200);
  await must(write(a, `shop/${x}-shop/arm`));
  await until(10, async () => (await lines(a, `${x}-card`)).length, 'the charge');
  await must(write(a, `shop/${x}-boss/rearmShop`, { inOneCall: control }));
  await busy;
  await sleep(8000);
  const rung = (await lines(a, `${x}-shop`)).length, paid = (await lines(a, `${x}-card`)).length;
  return [paid !== rung, `it rang ${rung} times and charged ${paid} times`];
});
