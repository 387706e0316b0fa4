// Happens: a late callee announces an independent call that it may no longer send. The root counts it, and makes its own like call as number 1. The retry has no such announcement, so the same call is number 0 and applies again.
// Should: promises 5 and 38: the root's code gets the same answers in both attempts, so its one call applies once. (With --control the supplier is too busy to start in both. --old passes.)
const { check, defect, control, say, sleep, start, once, write, read, must, newKey, show } = require('./lib/club');
check(async () => {
  const { a, b, c } = await start(), key = newKey(), paid = () => must(read(a, 'club/x-bank/lines'));
  for (const [name, node] of Object.entries({ shop: a, agent: a, bank: a, diary: a, supplier: b, books: c })) await must(write(node, `club/x-${name}/work`, { millis: 0 }));
  let busy = Promise.all([write(a, 'club/x-books/work', { millis: 4600 }), control && write(a, 'club/x-supplier/work', { millis: 4000 })]);
  await sleep(200);
  const first = await once(a, 'club/x-shop/order', {}, key);
  await busy;
  say(`the first attempt: ${show(first)}. The bank has: ${await paid()}`);
  if (!first.body?.retryable || (await paid()).length !== 1) throw new Error('the order was not left half done');
  busy = write(a, 'club/x-supplier/work', { millis: 4000 });
  await sleep(200);
  say(`the retry: ${show(await write(a, 'club/x-shop/order', {}, { key }))}`);
  await busy;
  const lines = await paid();
  if (lines.length !== 1) defect(`one order, and the bank has: ${lines.join('; ')}`);
  return `the bank has: ${lines}`;
});
