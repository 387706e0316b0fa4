// Happens: on ac941e04, a builder with `int limit = 100` stores an account with limit(0). The cluster is upgraded, an older jar replaces the value, and the newer jar then reads a limit of 100.
// Should: an older jar "never erases what is in that member" (31, 99): the limit is still 0. (--control restarts the nodes with ac941e04.)
const { check, defect, control, version, javaJar, Cluster, THREE_NODES, write, must } = require('./lib');
check(async () => {
  const old = process.env.OLD_TREE ?? '../old';
  const source = `public class Box extends DurableObject {
    static class T { int uses; «final int limit;» T(int uses«, int limit») { this.uses = uses; «this.limit = limit;» }
      static class Builder { int uses; «int limit = 100; Builder limit(int n) { limit = n; return this; }» T build() { return new T(uses«, limit»); } } }
    private final Cell<T> c = cell("c", T.class);
    public void put() { c.set(new T.Builder()«.limit(0)».build()); }
    public int touch() { var v = c.get(); v.uses++; c.set(v); return ‹-1›«v.limit»; } }`;
  const [first, second] = await Promise.all([1, 2].map(n => javaJar('Box', version(source, n), old)));
  const { a, b, c } = await Cluster.start(THREE_NODES, { tree: old, apps: [second], flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  await must(write(a, 'box/x/put'));
  const tree = control ? old : '.';
  await Promise.all([a, b, c].map(it => it.kill('SIGTERM')));
  await Promise.all([a, b, c].map(async it => { it.start({ tree }); await it.ready(); }));
  await must(write(a, 'box/other/put'));
  const put = jar => require('util').promisify(require('child_process').execFile)(`${tree}/tenure`, ['deploy', jar, '--url', `http://127.0.0.1:${a.http}`], { env: { ...process.env, TENURE_NO_BUILD: '1' } });
  await put(first);
  const replaced = await write(a, 'box/x/touch');
  await put(second);
  const limit = await must(write(a, 'box/x/touch'));
  if (limit !== 0) defect(`the older jar answered ${replaced.status}, and the stored limit of 0 is now ${limit}`);
  return `the older jar answered ${replaced.status}, and the limit is 0`;
});
