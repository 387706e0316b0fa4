// Happens: a breakout's onPresence calls the lobby and then its main room, whose hook calls only the lobby. About half of the first calls to a breakout deadlock until a timeout. There is no fault.
// Should: "No wait can therefore be part of a deadlock". These two do not call each other's objects. (With --control the main room is awake already.)
const { scenario, write, must, together, request, newKey } = require('./lib');
scenario(module, async ({ a }, control) => {
  const seen = await together(12, async i => {
    const room = `room/l${control}${i}-main`;
    if (control) await must(write(a, `${room}/setTitle`, { text: '' }));
    const began = Date.now(), answer = await request(a, 'POST', `/v1/objects/${room}.1/setTitle`, { body: '{"text":"x"}', headers: { 'Content-Type': 'application/json', 'Idempotency-Key': newKey() } });
    return { status: answer.status, millis: Date.now() - began };
  });
  return [seen.some(it => it.status !== 200 || it.millis > 8500), seen.map(it => `${it.status} after ${it.millis} ms`).join(', ')];
});
