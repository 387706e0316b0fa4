// Happens: a signing key is withdrawn while a page still holds one of its tokens, which it renews a few seconds later. An open subscription waits for that. One that is made in between, as useEvents does when its parameters change, ends for good within a second.
// Should: "If its token is refused before it has expired, as when its signing key is withdrawn, it keeps asking until it is given one that works", and "useEvents misses no event when its parameters change". (Control: the parameters stay.) This needs the package registry.
const fs = require('fs'), { randomBytes } = require('crypto');
const { check, defect, control, tmp, say, sleep, until, THREE_NODES, secured, signed, bearer, request, SECRET, QUICK } = require('../edge/lib');
const { npm, typescriptClient } = require('./lib/packages');

check(async () => {
  const { Tenure, useEvents } = typescriptClient(), { createElement } = npm('react'), { create } = npm('react-test-renderer');
  const { a } = await secured(THREE_NODES, { heap: '512m', flags: QUICK });
  const tokenBy = secret => signed(JSON.stringify({ sub: 'ann', scope: 'write:*/*', exp: Math.floor(Date.now() / 1000) + 600 }), secret);
  let token = tokenBy(SECRET), failure;
  const chat = new Tenure({ edges: [`http://127.0.0.1:${a.http}`], token: () => token }).object('chat', 'x'), heard = [];
  function Page({ tab }) {
    failure = useEvents(chat, post => heard.push(post.text), { parameters: { tab } });
    return null;
  }
  const page = create(createElement(Page, { tab: 'first' }));
  await until(30, async () => await chat.call('post', { text: 'before' }) && heard.length, 'a first event');

  const secret = randomBytes(32).toString('hex');
  fs.writeFileSync(`${tmp}/jwt.secret`, secret);
  await until(20, async () => (await request(a, 'GET', '/v1/objects/counter/x/get', { headers: bearer(token) })).status === 401, 'the withdrawal');
  if (!control) page.update(createElement(Page, { tab: 'second' }));
  await sleep(5000);
  token = tokenBy(secret);
  await chat.call('post', { text: 'after' });
  await until(25, () => heard.includes('after'));
  say(`the page has heard ${[...new Set(heard)]}, and its error is ${failure}`);
  if (!heard.includes('after')) defect(`the token was renewed after 5 s, but the subscription had ended with ${failure}`);
  return 'the subscription waited for the new token';
});
