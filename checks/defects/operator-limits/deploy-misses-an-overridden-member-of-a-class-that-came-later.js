// Happens: a deploy adds a member whose initializer a constructor overrides. It is accepted if the field has ever had a shape without that class, and old values get the wrong number.
// Should: it is refused (docs/values.md, "Added members"). With --control the first version, which lacks the class, is never deployed.
const fs = require('fs');
const { check, defect, control, tmp, THREE_NODES, Cluster, write, read, must, jar } = require('../lib');
const { FLAGS, tenure, mustRun, at } = require('../lib/history');

function version(number) {
  const from = (first, text) => number >= first ? text : '', file = `${fs.mkdtempSync(`${tmp}/source-`)}/Shop.java`;
  fs.writeFileSync(file, `import io.tenure.api.*; public final class Shop extends DurableObject {
    static class Voucher {
      int cents; ${from(3, 'int left = 1;')}
      Voucher() {}
      Voucher(int amount) { cents = amount; ${from(3, 'left = amount;')} }
    }
    record Customer(String name ${from(2, ', Voucher voucher')}) {}
    private final Cell<Customer> customer = cell("customer", Customer.class);
    public void join() { customer.set(new Customer("ann" ${from(2, ', new Voucher(5000)')})); }
    ${from(3, '@ReadOnly public int left() { return customer.get().voucher().left; }')} }`);
  return jar(file);
}

check(async () => {
  const jars = await Promise.all([1, 2, 3].map(version));
  const { a } = await Cluster.start(THREE_NODES, { flags: [...FLAGS, '--accept-unsigned-deploys'], heap: '512m' });
  if (!control) await mustRun('deploy', jars[0], at(a));
  await mustRun('deploy', jars[1], at(a));
  await must(write(a, 'shop/corner/join'));
  const { status, output } = await tenure('deploy', jars[2], at(a));
  if (output.includes("has gained 'left'")) return 'the deploy was refused';
  if (status) throw new Error(output);
  defect(`the deploy was accepted, and a voucher that was made with 5000 has ${await must(read(a, 'shop/corner/left'))} left`);
});
