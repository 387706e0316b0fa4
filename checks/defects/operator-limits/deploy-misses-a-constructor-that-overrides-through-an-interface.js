// Happens: a deploy adds a member whose initializer a constructor overrides through an interface's default method. It is accepted, and old values get the wrong number. --helper uses a static helper that takes the interface, and --visitor an argument's method that takes the instance.
// Should: it is refused (docs/values.md, "Added members"). With --control the same method stands in the class itself.
const fs = require('fs');
const { check, defect, control, tmp, THREE_NODES, Cluster, write, read, must, jar } = require('../lib');
const { FLAGS, tenure, mustRun, at } = require('../lib/history');

const FUND = process.argv.includes('--helper') ? 'Funded.fill(this, amount.cents())' : process.argv.includes('--visitor') ? '((Source) amount).payInto(this)' : 'fund(amount.cents())';

function version(number) {
  const added = text => number > 1 ? text : '', file = `${fs.mkdtempSync(`${tmp}/source-`)}/Shop.java`;
  fs.writeFileSync(file, `import io.tenure.api.*; public final class Shop extends DurableObject {
    interface Funded {
      void setAmount(int amount);
      default void fund(int amount) { setAmount(amount); }
      static void fill(Funded it, int amount) { it.setAmount(amount); }
    }
    interface Source { void payInto(Voucher it); }
    record Gift(int cents) implements Source { public void payInto(Voucher it) { it.setAmount(cents); } }
    static class Voucher implements Funded {
      int cents; ${added('int left = 1;')}
      Voucher() {}
      Voucher(Gift amount) { ${control ? 'setAmount(amount.cents())' : FUND}; }
      public void setAmount(int amount) { cents = amount; ${added('left = amount;')} }
    }
    private final Cell<Voucher> voucher = cell("voucher", Voucher.class);
    public void buy() { voucher.set(new Voucher(new Gift(5000))); }
    ${added('@ReadOnly public int left() { return voucher.get().left; }')} }`);
  return jar(file);
}

check(async () => {
  const jars = await Promise.all([1, 2].map(version));
  const { a } = await Cluster.start(THREE_NODES, { flags: [...FLAGS, '--accept-unsigned-deploys'], heap: '512m' });
  await mustRun('deploy', jars[0], at(a));
  await must(write(a, 'shop/old/buy'));
  const { status, output } = await tenure('deploy', jars[1], at(a));
  if (output.includes("has gained 'left'")) return 'the deploy was refused';
  if (status) throw new Error(output);
  await must(write(a, 'shop/new/buy'));
  defect(`the deploy was accepted. An old voucher has ${await must(read(a, 'shop/old/left'))} left, and a new one ${await must(read(a, 'shop/new/left'))}`);
});
