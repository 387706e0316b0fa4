// A deploy that changes an effect's input is accepted while dead letters hold the old form. `dead-letters resend --all` then runs them with a wrong value, and they are gone.
// It should be refused, as it is while such an effect is pending (--control), or the resent effect should fail again.
const http = require('http');
const { check, defect, control, until, Cluster, THREE_NODES, QUICK, operate, mustOperate, bundle, write, must, request } = require('./lib/commands');

const source = currencies => `import { DurableObject, effect, Rejected } from "tenure-objects";
enum Currency { ${currencies} }
export const refund = effect("refund", async (input: { amount: number; currency: Currency }, { config }) => {
  const response = await fetch(config("bank"), { method: "POST", body: input.amount + " " + Currency[input.currency] });
  if (!response.ok) throw new Rejected("declined", "the bank has declined");
});
export class Order extends DurableObject {
  #status = this.cell("status", "paid");
  cancel({ amount }: { amount: number }) { this.#status.set("cancelled"); this.startEffect(refund, { amount, currency: Currency.JPY }); }
}`;

check(async () => {
  let isSound = false;
  const paid = [], bank = http.createServer((call, answer) => call.on('data', body => {
    if (isSound) paid.push(String(body));
    if (isSound || !control) answer.writeHead(isSound ? 200 : 402).end();
  }));
  await new Promise(resolve => bank.listen(0, '127.0.0.1', resolve));
  const first = await bundle(source('EUR, JPY, USD')), second = await bundle(source('EUR, GBP, JPY, USD'));
  const { a } = await Cluster.start(THREE_NODES, { flags: [...QUICK, `--config=bank=http://127.0.0.1:${bank.address().port}`] });
  await mustOperate(a, ['deploy', first]);
  await must(write(a, 'order/o1/cancel', { amount: 5000 }));
  if (!control) await until(30, async () => (await request(a, 'GET', '/v1/admin/dead-letters')).body?.objects?.length, 'the dead letter');

  const deployed = await operate(a, ['deploy', second]);
  if (deployed.status !== 0 && deployed.output.includes('would not be certain')) return 'the deploy is refused';
  if (deployed.status !== 0) throw new Error(deployed.lastLine);
  isSound = true;
  await mustOperate(a, ['dead-letters', 'resend', '--all']);
  await until(30, () => paid.length);
  const left = await mustOperate(a, ['dead-letters', 'list']);
  if (paid.some(it => it !== '5000 JPY')) defect(`the deploy was accepted, and the refund of 5000 JPY reached the bank as "${paid}". ${left.lastLine}`);
  return `the bank got "${paid}"`;
});
