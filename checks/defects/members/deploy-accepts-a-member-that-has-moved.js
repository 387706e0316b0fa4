// Happens: one part of a value loses a member, and another part gains one. The deploy is accepted, and every older value is then refused. With --typescript the member keeps its name, and older values are read without it in its new place.
// Should: the deploy is refused until there is a migration (deploying.md).
const { check, defect, write, must, show, deploy, javaJar, version, Cluster, THREE_NODES } = require('./lib');
const { forced } = require('./lib-typescript');

check(async () => {
  if (process.argv.includes('--typescript')) {
    await forced(`export class Box extends DurableObject {
      #c = this.cell<{ ‹zip?: string;› address: { city: string; «zip?: string» } } | null>("c", null);
      put() { ‹this.#c.set({ zip: "1", address: { city: "x" } });› }
      touch() { return this.#c.get(); }
    }`);
    return 'the deploy is refused';
  }
  const [first, second] = await Promise.all([1, 2].map(n => javaJar('Box', version(`public class Box extends DurableObject {
    record Line(int cents«, int discount») {} record Order(‹String fax, ›List<Line> lines) {}
    private final Cell<Order> c = cell("c", Order.class);
    public void put() { ‹c.set(new Order(null, List.of(new Line(1))));› } public int count() { return c.get().lines().size(); } }`, n))));
  const { a } = await Cluster.start(THREE_NODES, { apps: [first], flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  await must(write(a, 'box/x/put'));
  const refusal = await deploy(a, second).then(() => '', failure => failure.stderr);
  if (refusal && !refusal.includes('.migrate(1')) throw new Error(refusal);
  const count = await write(a, 'box/x/count');
  if (count.body !== 1) defect(`after the deploy, the stored order gives ${show(count)}`);
  return refusal || 'the stored order is read';
});
