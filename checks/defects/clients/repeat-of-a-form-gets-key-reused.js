// Happens: the TypeScript client's fetch sends a FormData, and the answer is lost. The very same call, repeated with the error's key, throws RefusedError key_reused, although the form was saved. Each fetch draws a new multipart boundary.
// Should: "Make the same call with that key, within the hour, and you get the first result if there was one". (Control: the same fields as URLSearchParams.) This needs the package registry.
const net = require('net'), { once } = require('events');
const { check, defect, control, say, until, Cluster, THREE_NODES, read, must, build } = require('../typescript/lib');
const { typescriptClient } = require('./lib/packages');

check(async () => {
  const { Tenure, OutcomeUnknownError } = typescriptClient();
  const { a } = await Cluster.start(THREE_NODES, { apps: [await build(`${__dirname}/types/forms.ts`)], heap: '512m', flags: ['--warm-up=false'] });
  let losesAnswers = true;
  const line = net.createServer(client => {
    const edge = net.connect(a.http, '127.0.0.1').on('error', () => client.destroy());
    client.on('error', () => edge.destroy()).pipe(edge).on('data', data => losesAnswers ? client.destroy() : client.write(data));
  }).listen(0, '127.0.0.1');
  await once(line, 'listening');
  const book = new Tenure({ edges: [`http://127.0.0.1:${line.address().port}`] }).object('guestbook', 'x');
  const entries = () => must(read(a, 'guestbook/x/entries'));

  const body = control ? new URLSearchParams() : new FormData();
  body.set('text', 'hello');
  const unknown = await book.fetch('/sign', { method: 'POST', body, timeoutMs: 5000 }).catch(error => error);
  if (!(unknown instanceof OutcomeUnknownError)) throw new Error(`the first call ended in ${unknown}`);
  await until(20, async () => (await entries()).length, 'the form to be saved');

  losesAnswers = false;
  const repeat = await book.fetch('/sign', { method: 'POST', body, key: unknown.key }).then(async it => `${it.status} ${await it.text()}`, String);
  say(`the repeat got ${repeat}; the book holds ${JSON.stringify(await entries())}`);
  if (repeat !== '201 {"entry":0}') defect(`the form was saved, but the same call under its key got ${repeat}`);
  return 'the repeat got the first response';
});
