// Happens: a deploy refuses an added Java member that both constructors set to the same constant, if one of them calls a setter or requireNonNull just before.
// Should: it is refused only "if a constructor sets it in another way than the one without parameters does" (docs/values.md). With --control the constructor assigns its field directly.
const fs = require('fs');
const { check, defect, control, tmp, THREE_NODES, Cluster, write, must, jar } = require('../lib');
const { FLAGS, tenure, mustRun, at } = require('../lib/history');

function version(number, status) {
  fs.mkdirSync(`${tmp}/v${number}`);
  fs.writeFileSync(`${tmp}/v${number}/Shop.java`, `public final class Shop extends io.tenure.api.DurableObject {
    static class Item {
      String name; ${status && 'String status;'}
      Item() { ${status} }
      Item(String title) { ${control ? 'name = title' : 'setName(title)'}; ${status} }
      void setName(String name) { this.name = name; }
    }
    private final io.tenure.api.Cell<Item> item = cell("item", Item.class);
    public void stock() { item.set(new Item("pen")); } }`);
  return jar(`${tmp}/v${number}/Shop.java`);
}

check(async () => {
  const first = await version(1, ''), second = await version(2, 'status = "new";');
  const { a } = await Cluster.start(THREE_NODES, { flags: [...FLAGS, '--accept-unsigned-deploys'], heap: '512m' });
  await mustRun('deploy', first, at(a));
  await must(write(a, 'shop/corner/stock'));
  const { status, output } = await tenure('deploy', second, at(a));
  if (output.includes("has gained 'status'")) defect('the deploy was refused, although every constructor gives the member "new"');
  if (status) throw new Error(output);
  return 'the deploy was accepted';
});
