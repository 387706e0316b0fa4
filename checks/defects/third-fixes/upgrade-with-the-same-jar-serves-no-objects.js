// Happens: 0.4.0 has accepted, and reads, an added Java member that a constructor also fills. After the upgrade, with the very same jar in --app, every host refuses its code ("has gained 'tags', which has no default") and serves no objects of any type.
// Should: code that the cluster already runs goes on running, and its values stay readable. With --control no constructor touches the member. PREVIOUS names the built folder of 0.4.0.
// --validates only has the constructor call requireNonNull on it. --deployed uses `deploy` in place of --app.
const fs = require('fs');
const { check, defect, control, say, sleep, tmp, Cluster, THREE_NODES, write, read, must, show, jar } = require('../lib');
const { FLAGS, tenure, mustRun, at } = require('../lib/history');

const PREVIOUS = process.env.PREVIOUS, deployed = process.argv.includes('--deployed');
const USE = control ? '' : process.argv.includes('--validates') ? 'Objects.requireNonNull(tags);' : 'tags.add(title);';
process.env.TENURE_NO_BUILD = 1;

function version(number) {
  const added = text => number > 1 ? text : '', file = `${fs.mkdtempSync(`${tmp}/source-`)}/Shop.java`;
  fs.writeFileSync(file, `import java.util.*; public final class Shop extends io.tenure.api.DurableObject {
    static class Item {
      String name; ${added('List<String> tags = new ArrayList<>();')}
      Item() {}
      Item(String title) { name = title; ${added(USE)} }
    }
    private final io.tenure.api.Cell<Item> item = cell("item", Item.class);
    public void stock() { item.set(new Item("pen")); }
    @io.tenure.api.ReadOnly public String title() { return item.get().name; } }`);
  return jar(file, PREVIOUS);
}

check(async () => {
  if (!PREVIOUS) throw new Error('set PREVIOUS');
  const first = await version(1), second = await version(2);
  const cluster = await Cluster.start(THREE_NODES, { tree: PREVIOUS, apps: deployed ? [] : [first], flags: [...FLAGS, '--accept-unsigned-deploys'], heap: '512m' }), { a, nodes } = cluster;
  const deploy = file => require('util').promisify(require('child_process').execFile)(`${PREVIOUS}/tenure`, ['deploy', file, at(a)]);
  const restart = async changes => {
    await Promise.all(nodes.map(node => node.kill('SIGTERM')));
    Object.assign(cluster, changes);
    for (const node of nodes) node.start();
  };
  if (deployed) await deploy(first);
  await must(write(a, 'shop/corner/stock'));
  await (deployed ? deploy(second) : restart({ apps: [second] }));
  say(`0.4.0 reads ${await must(read(a, 'shop/corner/title', { seconds: 90 }))}`);
  await restart({ tree: '.' });
  const answer = await read(a, 'shop/corner/title', { seconds: 70 });
  const refusal = /Serving no objects.*\n.*/.exec(nodes.map(node => fs.readFileSync(`${node.data}.log`, 'utf8')).join('\n'));
  if (answer.status !== 200 && refusal) defect(`a read gets ${show(answer)}. ${refusal[0]}`);
  await must(answer);
  return 'the upgraded cluster serves';
}, 400);
