// A deploy that changes an effect's input is accepted because none is pending at the moment of its check. An effect that the old code starts before the deploy ends is then run by the new code, with a wrong value.
// The deploy should be refused, or the effect should keep its meaning. A proxy delays the command's next request, as a slow link would. With --control the effect starts before the check.
const http = require('http');
const { check, defect, control, until, Cluster, THREE_NODES, QUICK, operate, mustOperate, bundle, write, must } = require('./lib/commands');

const source = currencies => `import { DurableObject, effect } from "tenure-objects";
enum Currency { ${currencies} }
export const refund = effect("refund", async (input: { amount: number; currency: Currency }, { config, signal }) => {
  await fetch(config("bank") + "/login", { signal });
  await fetch(config("bank") + "/pay/" + input.amount + Currency[input.currency], { signal });
});
export class Order extends DurableObject {
  cancel() { this.startEffect(refund, { amount: 5000, currency: Currency.JPY }); }
}`;
const listen = handler => new Promise(resolve => { const server = http.createServer(handler).listen(0, '127.0.0.1', () => resolve({ http: server.address().port })); });

check(async () => {
  const paid = [], bank = await listen((call, answer) => call.url === '/login' ? setTimeout(() => answer.end(), 8000) : (paid.push(call.url.slice(5)), answer.end()));
  const first = await bundle(source('EUR, JPY, USD')), second = await bundle(source('EUR, GBP, JPY, USD'));
  const { a } = await Cluster.start(THREE_NODES, { flags: [...QUICK, `--config=bank=http://127.0.0.1:${bank.http}`] });
  await mustOperate(a, ['deploy', first]);
  let cancelled;
  const proxy = await listen(async (call, answer) => {
    if (call.url.endsWith(control ? '/check' : '/activate')) await (cancelled ??= must(write(a, 'order/o1/cancel')));
    call.pipe(http.request({ host: '127.0.0.1', port: a.http, method: call.method, path: call.url, headers: call.headers }, it => it.pipe(answer.writeHead(it.statusCode, it.headers))));
  });
  const deployed = await operate(proxy, ['deploy', second]);
  if (deployed.status !== 0 && !deployed.output.includes('would not be certain')) throw new Error(deployed.lastLine);
  await until(60, () => paid.length, 'the refund');
  if (paid.some(it => it !== '5000JPY')) defect(`the deploy gave ${deployed.status}, and the refund of 5000JPY reached the bank as ${paid}`);
  return `the deploy gave ${deployed.status}, and the bank got ${paid}`;
});
