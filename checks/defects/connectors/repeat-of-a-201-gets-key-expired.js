// Happens: a public PUT answers 201 when it creates and 200 when it replaces. Its sender's repeat, a moment later with a fresh timestamp header, gets 422 key_expired.
// Should: docs/http.md: "If it would act again, the repeat gets the first response." (With --control the headers are the same.)
const { check, defect, control, secured, THREE_NODES, jarOf, call, ask, newKey, brief, QUICK } = require('./lib');

check(async () => {
  const { a } = await secured(THREE_NODES, { apps: [await jarOf('Kiosk.java')], flags: QUICK });
  await call(a, 'kiosk/k/open');
  const key = newKey(), put = time => ask(a, 'PUT', '/v1/http/kiosk/k/note', { headers: { 'Idempotency-Key': key, 'X-Timestamp': time }, body: 'hello' });
  const first = await put('1000'), repeat = await put(control ? '1000' : '1001');
  if (first.status !== 201) throw new Error(`the first got ${brief(first)}`);
  if (repeat.status !== 201) defect(`the first got ${brief(first)}, and its repeat ${brief(repeat)}`);
  return 'the repeat got the first response';
});
