// Happens: a form comes as `curl -d` sends it, with raw UTF-8, a bare percent sign and one escape, as in a pasted link. A TypeScript handler's formData() keeps only the low byte of each letter, and the garbage is saved with 201.
// Should: the text arrives whole, as the URL standard has it, or is refused, as a Java handler does. (Control: the percent sign is escaped.) This needs the package registry.
const { check, defect, control, say, Cluster, THREE_NODES, request, read, must, build } = require('../typescript/lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await build(`${__dirname}/types/forms.ts`)], heap: '512m', flags: ['--warm-up=false'] });
  await must(read(a, 'guestbook/x/entries'));
  const meant = 'Скидка 50% на shop.example/red shoes', body = `text=Скидка 50${control ? '%25' : '%'} на shop.example/red%20shoes`;
  const answer = await request(a, 'POST', '/v1/http/guestbook/x/sign', { headers: { 'Content-Type': 'application/x-www-form-urlencoded' }, body });
  const [saved] = await must(read(a, 'guestbook/x/entries'));
  say(`${body} got ${answer.status}, and was saved as ${JSON.stringify(saved)}`);
  if (answer.status === 409 && saved === undefined) return 'the form was refused';
  if (answer.status !== 201) throw new Error(`the form got ${answer.status} ${answer.text}`);
  if (saved !== meant) defect(`${JSON.stringify(meant)} was confirmed, and saved as ${JSON.stringify(saved)}`);
  return 'the text arrived whole';
});
