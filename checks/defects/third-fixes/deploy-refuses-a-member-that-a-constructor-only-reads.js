// Happens: a deploy refuses an added Java member with an initializer, if a constructor only checks it, or makes other instances of its class in a loop.
// Should: it is refused only "if a constructor sets or fills it in another way" (docs/values.md). With --control the constructors do neither.
const fs = require('fs');
const { check, defect, control, tmp, THREE_NODES, Cluster, jar } = require('../lib');
const { FLAGS, tenure, mustRun, at } = require('../lib/history');

function version(number) {
  const added = text => number > 1 ? text : '', trigger = text => control ? '' : text, file = `${fs.mkdtempSync(`${tmp}/source-`)}/Shop.java`;
  fs.writeFileSync(file, `import java.util.*; public final class Shop extends io.tenure.api.DurableObject {
    static class Item {
      String name; ${added('java.math.BigDecimal fee = java.math.BigDecimal.ONE;')}
      Item() {}
      Item(String name) { this.name = name; ${added(trigger('Objects.requireNonNull(fee);'))} }
    }
    static class Node {
      List<Node> children = new ArrayList<>(); ${added('int weight = 1;')}
      Node() {}
      Node(int count) { ${trigger('for (int i = 0; i < count; i++) children.add(new Node());')} }
    }
    private final io.tenure.api.Cell<Item> item = cell("item", Item.class);
    private final io.tenure.api.Cell<Node> tree = cell("tree", Node.class);
    public void stock() { item.set(new Item("pen")); } }`);
  return jar(file);
}

check(async () => {
  const first = await version(1), second = await version(2);
  const { a } = await Cluster.start(THREE_NODES, { flags: [...FLAGS, '--accept-unsigned-deploys'], heap: '512m' });
  await mustRun('deploy', first, at(a));
  const { status, output } = await tenure('deploy', second, at(a)), refused = output.match(/has gained '\w+'/g);
  if (refused) defect(`the deploy was refused: ${refused.join(', ')}`);
  if (status) throw new Error(output);
  return 'the deploy was accepted';
});
