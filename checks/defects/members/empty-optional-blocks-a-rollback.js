// Happens: a bean with a deep copy constructor gains `Optional<String> note = Optional.empty()`. After a rollback the older jar cannot replace values in which it is empty. On ac941e04 (--old) it could.
// Should: "to add a member that a rollback can always ignore, make it an Optional" (values.md; 31). (--control has no copy constructor.)
const { check, defect, control, version, javaJar, Cluster, THREE_NODES, write, must, deploy, show } = require('./lib');
check(async () => {
  const source = `public class Box extends DurableObject {
    static class Point { int n; Point() {} Point(Point o) { n = o.n; } }
    static class T { Point at = new Point(); «Optional<String> note = Optional.empty();» T() {} ${control ? '' : 'T(T o) { at = new Point(o.at); «note = o.note;» }'} }
    private final Cell<T> c = cell("c", T.class);
    public void put() { c.set(new T()); }
    public int touch() { var v = c.get(); v.at.n++; c.set(v); return v.at.n; } }`;
  const [first, second] = await Promise.all([1, 2].map(n => javaJar('Box', version(source, n))));
  const { a } = await Cluster.start(THREE_NODES, { tree: process.argv.includes('--old') ? '../old' : '.', apps: [second], flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  await must(write(a, 'box/x/put'));
  await deploy(a, first);
  const answer = await write(a, 'box/x/touch');
  if (answer.status !== 200) defect(answer.body.detail);
  return show(answer);
});
