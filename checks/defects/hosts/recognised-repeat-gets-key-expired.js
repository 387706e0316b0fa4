// Happens: a public handler draws a randomId() before it sees that it knows the event. The honest sender's freshly signed repeat gets key_expired at once.
// Should: "If it answers below 400 and changes nothing, the repeat gets that answer" (docs/http.md; 59). (With --control the id is drawn after that test.)
const path = require('path'), { secured } = require(`${process.cwd()}/checks/defects/lib/secured`);
const { check, defect, control, until, THREE_NODES, jar, request, show } = require('./lib');

check(async () => {
  const { a } = await secured(THREE_NODES, { apps: [await jar(path.join(__dirname, 'types/Signup.java'))], flags: ['--warm-up=false'] });
  const deliver = signature => until(30, async () => {
    const answer = await request(a, 'POST', `/v1/http/signup/s/${control ? 'late' : 'early'}`, { body: 'evt-1', headers: { 'Idempotency-Key': 'evt-1', 'X-Signature': signature } });
    return answer.status && !answer.body?.retryable && answer;
  }, 'an answer');
  const first = await deliver('good-1');
  if (first.text !== 'thanks') throw new Error(`the first delivery got ${show(first)}`);
  const repeat = await deliver('good-2');
  if (repeat.status !== 200) defect(`the repeat got ${show(repeat)}: ${repeat.body.detail}`);
  return `the repeat got ${show(repeat)}`;
});
