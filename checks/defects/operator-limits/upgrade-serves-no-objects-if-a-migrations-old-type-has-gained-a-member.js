// Happens: a cell has a migration whose old type shares a class with the new one. Under 0.4.0 that class gains a list, which a constructor also uses. In the rolling upgrade, with the very same jar in --app, the later hosts refuse their code, serve no objects of any type and never turn ready. With --together all nodes are upgraded at once, and the whole cluster is down.
// Should: "From 0.4.0 the cluster serves throughout" (docs/upgrading.md). With --control the cell has no migration. PREVIOUS names the built folder of 0.4.0.
// --validates only has the constructor call requireNonNull on the list. --unsent has no migration, but a method that takes the class and is no longer sent as a message.
const fs = require('fs');
const { check, defect, control, say, tmp, until, Cluster, THREE_NODES, request, write, read, must, show, jar } = require('../lib');
const { FLAGS } = require('../lib/history');

const PREVIOUS = process.env.PREVIOUS, unsent = process.argv.includes('--unsent');
const USE = process.argv.includes('--validates') ? 'Objects.requireNonNull(tags);' : 'tags.add(title);';
process.env.TENURE_NO_BUILD = 1;

function version(number) {
  const migrates = number > 1 && !control && !unsent, added = text => number > 2 ? text : '', file = `${fs.mkdtempSync(`${tmp}/source-`)}/Shop.java`;
  fs.writeFileSync(file, `import java.util.*; import io.tenure.api.*; public final class Shop extends DurableObject {
    public static class Item {
      public String name; ${added('public List<String> tags = new ArrayList<>();')}
      public Item() {}
      Item(String title) { name = title; ${added(USE)} }
    }
    ${migrates ? 'record OfferV1(Item item, double euros) {} record Offer(Item item, long cents) {}' : 'record Offer(Item item, double euros) {}'}
    private final Cell<Offer> offer = cell("offer", Offer.class)${migrates ? '.migrate(1, OfferV1.class, old -> new Offer(old.item(), Math.round(old.euros() * 100)))' : ''};
    ${unsent ? 'public void take(Item item) {}' : ''}
    ${unsent && number === 1 ? 'public void give() { object(Shop.class, "other").send(it -> it.take(new Item("pen"))); }' : ''}
    public void stock() { offer.set(new Offer(new Item("pen"), 2)); }
    @ReadOnly public String title() { return offer.get().item().name; } }`);
  return jar(file, PREVIOUS);
}

check(async () => {
  if (!PREVIOUS) throw new Error('set PREVIOUS');
  const jars = await Promise.all([1, 2, 3].map(version));
  const cluster = await Cluster.start(THREE_NODES, { tree: PREVIOUS, apps: [jars[0]], flags: FLAGS, heap: '512m' }), { a, nodes } = cluster;
  for (const next of jars.slice(1)) {
    await must(write(a, 'shop/corner/stock'));
    await Promise.all(nodes.map(node => node.kill('SIGTERM')));
    cluster.apps = [next];
    await Promise.all(nodes.map(node => node.start().ready()));
  }
  say(`0.4.0 reads ${await must(read(a, 'shop/corner/title'))}`);
  const refuses = node => /Serving no objects.*\n.*has gained.*/.exec(fs.readFileSync(`${node.data}.log`, 'utf8'));
  const isReady = async node => (await request(node, 'GET', '/readyz')).status === 200;
  for (const group of process.argv.includes('--together') ? [nodes] : nodes.map(node => [node])) {
    await Promise.all(group.map(node => node.kill('SIGTERM')));
    for (const node of group) node.start({ tree: '.' });
    for (const node of group) await until(150, async () => refuses(node) || await isReady(node), `${node.id} to start`);
  }
  const refusing = [];
  await Promise.all(nodes.map(async node => await until(30, () => isReady(node)) || refuses(node) && refusing.push(node)));
  const answer = await write(a, 'counter/other/add', { by: 1 }, { seconds: 15 });
  if (refusing.length) defect(`${refusing.map(node => node.id).sort()} stay unready, and a counter's write gets ${show(answer)}. ${refuses(refusing[0])[0]}`);
  await must(answer);
  return 'the upgraded cluster serves';
}, 700);
