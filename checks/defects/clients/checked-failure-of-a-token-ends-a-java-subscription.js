// Happens: a subscription's token expires, and the Java client's token function fails once with an IOException, as one in Kotlin does when its service is down. The subscription ends for good.
// Should: "A subscription keeps trying while the cause may pass", and one "whose token expires reconnects with a new one". (Control: the exception is unchecked.)
const { spawn } = require('child_process');
const { check, defect, control, children, until, THREE_NODES, secured, token, call, QUICK } = require('../edge/lib');
const { java } = require('../lib/clients');

check(async () => {
  const { a } = await secured(THREE_NODES, { heap: '512m', flags: QUICK });
  const child = spawn(java(), ['-cp', 'tools/target/lib/*', `${__dirname}/lib/FailingTokens.java`, `http://127.0.0.1:${a.http}`, token('ann', 'write:*/*', 25), token('ann', 'write:*/*'), control]);
  children.push(child);
  let text = '';
  for (const stream of [child.stdout, child.stderr]) stream.on('data', data => text += data);
  await until(60, async () => await call(a, 'chat/x/post', { text: 'hello' }) && /with token 3|ended/.test(text));
  if (!text.includes('with token 1')) throw new Error(`no event came with the first token: ${text}`);
  if (!text.includes('with token 3')) defect(`no event came with the next token; ${text.trim().split('\n').at(-1)}`);
  return 'the subscription went on with the next token';
});
