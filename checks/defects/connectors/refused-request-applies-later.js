// Happens: the TypeScript client's first attempt at a public path is held up in the network. Its retry goes through the next site, whose proxy adds another X-Forwarded-For, and is rejected: RefusedError, "never will have an effect". Then the first attempt arrives, and applies. With --token the client has a token that may only read.
// Should: a refusal holds for every copy, as it did before d0ac645b. (With --control both proxies add the same header.)
const http = require('http');
const { check, defect, control, say, secured, THREE_NODES, jarOf, call, ask, token, brief, typescriptClient, QUICK } = require('./lib');

check(async () => {
  const { Tenure, RefusedError } = typescriptClient();
  const { a, b } = await secured(THREE_NODES, { apps: [await jarOf('Kiosk.java')], flags: QUICK });
  await call(a, 'kiosk/k/open');
  let release, late;
  const stall = new Promise(resolve => release = resolve);
  const proxy = (edge, hop, delay) => new Promise(resolve => {
    const server = http.createServer(async (request, response) => {
      const body = Buffer.concat(await request.toArray()), headers = { ...request.headers, 'x-forwarded-for': `192.0.2.7, ${hop}` };
      const passed = Promise.resolve(delay).then(() => ask(edge, request.method, request.url, { headers, body }));
      if (delay && request.method === 'POST') late = passed;
      const answer = await passed;
      response.writeHead(answer.status || 502, answer.headers).end(answer.text);
    }).listen(0, '127.0.0.1', () => resolve(`http://127.0.0.1:${server.address().port}`));
  });
  const edges = [await proxy(a, '10.1.0.1', stall), await proxy(b, control ? '10.1.0.1' : '10.2.0.1')];
  const kiosk = new Tenure({ edges, ...process.argv.includes('--token') && { token: token('ann', 'read:kiosk/k') } }).object('kiosk', 'k');

  const ending = await kiosk.fetch('/buy', { method: 'POST', body: '{}' }).catch(error => error);
  if (!(ending instanceof RefusedError)) return `the client promised nothing: ${ending}`;
  await call(a, 'kiosk/k/restock', { count: 1 });
  release();
  say(`the client: RefusedError ${ending.code}; its delayed first attempt: ${brief(await late)}`);
  if ((await call(a, 'kiosk/k/orders')).body !== 0) defect('the client was told that its order had and will have no effect, and the order was then saved');
  return 'the refused order never applied';
});
