// Happens: a public handler saves randomId() as a receipt unless it has one, and returns that id. A repeat under the same key with one other header gets 200 and another id, which is stored nowhere.
// Should: randomId() is the same in a retry under the same key, and a repeat gets the first response (promises 34, 59). With other headers and a key that can be guessed, it gets only the first status (docs/http.md). (With --control the headers are the same. With --old it runs on ac941e04.)
const { check, defect, control, Cluster, THREE_NODES, QUICK, OLD, ownJar, tokenFlags, owner, must, settle, brief } = require('./lib');

check(async () => {
  const tree = process.argv.includes('--old') ? OLD : '.', key = require('crypto').randomUUID();
  const { a } = await Cluster.start(THREE_NODES, { tree, apps: [await ownJar('Hook.java', tree)], flags: [...QUICK, ...tokenFlags()] });
  const pay = attempt => settle(a, 'POST', '/v1/http/hook/invoice/pay', { body: 'paid', headers: { 'Idempotency-Key': key, 'X-Attempt': attempt } });
  const first = await pay('1'), repeat = await pay(control ? '1' : '2'), saved = await must(owner(a, 'hook/invoice/notes'));
  if (first.text !== saved) throw new Error(`the first attempt got ${brief(first)}`);
  if (repeat.status !== 200 || repeat.text !== (control ? saved : '')) defect(`the receipt is ${saved}, and the repeat got ${brief(repeat)}`);
  if (await must(owner(a, 'hook/invoice/notes')) !== saved) defect('the repeat changed the receipt');
  return `the repeat got ${brief(repeat)}`;
});
