// A deploy has given an effect another name, as the manual advises. `dead-letters resend --all` then takes the old letter, which neither runs nor becomes a letter again, while `status` finds nothing wrong.
// A resend "does not wait for other code", so it should fail again under a new id, or be refused. With --control the name stays.
const http = require('http');
const { check, defect, control, until, Cluster, THREE_NODES, QUICK, mustOperate, bundle, write, must, request } = require('./lib/commands');

const PATIENCE_S = 100;
const source = (name, version) => `import { DurableObject, effect, Rejected } from "tenure-objects";
export const refund = effect("${name}", async (input: { cents: number }, { config }) => {
  if (!(await fetch(config("bank") + "/v${version}/" + input.cents)).ok) throw new Rejected("declined", "the bank has declined");
});
export class Order extends DurableObject {
  cancel() { this.startEffect(refund, { cents: 500 }); }
}`;

check(async () => {
  let isPaid = false;
  const bank = http.createServer((call, answer) => {
    isPaid ||= call.url.startsWith('/v2');
    answer.writeHead(isPaid ? 200 : 402).end();
  });
  await new Promise(resolve => bank.listen(0, '127.0.0.1', resolve));
  const first = await bundle(source('refund', 1)), second = await bundle(source(control ? 'refund' : 'refund2', 2));
  const { a } = await Cluster.start(THREE_NODES, { flags: [...QUICK, `--config=bank=http://127.0.0.1:${bank.address().port}`] });
  const hasLetter = async () => (await request(a, 'GET', '/v1/admin/dead-letters')).body?.objects?.length;
  await mustOperate(a, ['deploy', first]);
  await must(write(a, 'order/o1/cancel'));
  await until(30, hasLetter, 'the dead letter');
  await mustOperate(a, ['deploy', second]);
  const resent = await mustOperate(a, ['dead-letters', 'resend', '--all']);
  if (await until(PATIENCE_S, async () => isPaid || await hasLetter())) return isPaid ? 'the effect has run' : 'it is a dead letter again';
  const { body } = await request(a, 'GET', '/v1/admin/status');
  defect(`"${resent.lastLine}" After ${PATIENCE_S} s the effect has not run, there is no letter, and status has ok=${body.ok} and the problems ${JSON.stringify(body.problems)}`);
});
