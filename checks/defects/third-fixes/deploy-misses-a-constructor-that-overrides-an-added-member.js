// Happens: a deploy accepts an added Java member whose initializer a constructor overrides in a lambda (older values then read the initializer's value), or from a parameter that is named after a member (older values then cannot be read).
// Should: "A deploy also refuses an added member if a constructor sets it in another way than the one without parameters does" (docs/values.md). With --control both assign it directly, from a parameter of another name.
const fs = require('fs');
const { check, defect, control, tmp, THREE_NODES, Cluster, write, must, show, jar } = require('../lib');
const { FLAGS, tenure, mustRun, at } = require('../lib/history');

const DIRECT = '(String title) { name = title; width = title.length(); }';
const FORMER = '(String title) { name = title; }';
const LAMBDA = '(String title) { name = title; java.util.Optional.ofNullable(title).ifPresent(it -> width = it.length()); }';
const NAMED = '(String name) { this.name = name; width = name.length(); }';

function version(number, member, one, other) {
  fs.mkdirSync(`${tmp}/v${number}`);
  fs.writeFileSync(`${tmp}/v${number}/Shop.java`, `public final class Shop extends io.tenure.api.DurableObject {
    static class Label { String name; int copies; ${member} Label() {} Label${one} }
    static class Sign { String name; int copies; ${member} Sign() {} Sign${other} }
    private final io.tenure.api.Cell<Label> label = cell("label", Label.class);
    private final io.tenure.api.Cell<Sign> sign = cell("sign", Sign.class);
    public void print() { label.set(new Label("pen")); sign.set(new Sign("pen")); }
    public Label label() { return label.get(); }
    public Sign sign() { return sign.get(); } }`);
  return jar(`${tmp}/v${number}/Shop.java`);
}

check(async () => {
  const first = await version(1, '', FORMER, FORMER), second = await version(2, 'int width = 80;', ...control ? [DIRECT, DIRECT] : [LAMBDA, NAMED]);
  const { a } = await Cluster.start(THREE_NODES, { flags: [...FLAGS, '--accept-unsigned-deploys'], heap: '512m' });
  await mustRun('deploy', first, at(a));
  await must(write(a, 'shop/corner/print'));
  const { status, output } = await tenure('deploy', second, at(a));
  if (!status) defect(`the deploy was accepted. The constructors give a width of 3, but the label reads as ${show(await write(a, 'shop/corner/label'))}, and the sign as ${show(await write(a, 'shop/corner/sign'))}`);
  if (!['label', 'sign'].every(it => output.includes(`shop.${it}: it has gained 'width'`))) defect(`only one was refused: ${output}`);
  return 'the deploy was refused';
});
