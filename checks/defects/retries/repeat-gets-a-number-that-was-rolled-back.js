// Happens: a public handler's callee draws a number on a waiting list independently, and rejects. The handler answers 202 with that number. A freshly signed repeat is told another, which was never saved, and which the next visitor gets.
// Should: promises 14 and 59: the first response, or with other headers only its status (docs/http.md). (With --control the repeat has the same headers.)
const { check, defect, control, startWithTokens } = require('./lib');
check(async () => {
  const { visit } = await startWithTokens();
  const first = await visit('event', 'ann', { Signature: '1' }), repeat = await visit('event', 'ann', { Signature: control ? '1' : '2' }), next = await visit('event', 'bob', { Signature: '3' });
  if (first.status !== 202) throw new Error(`the first request got ${first.status}`);
  const text = `ann was told "${first.text}", her repeat "${repeat.text}", and bob "${next.text}"`;
  return repeat.status !== 202 || repeat.text !== (control ? first.text : '') || next.text === first.text ? defect(text) : text;
});
