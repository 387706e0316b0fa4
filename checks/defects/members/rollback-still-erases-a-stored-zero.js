// Happens: ac941e04 stores a limit of 0. The cluster is upgraded, and an older jar replaces the value. In a class with a builder and a constructor without parameters, the newer jar then refuses the value for good (d0b190cc read 0).
// With --kotlin, where a secondary constructor has the former parameters, it reads a limit of 100.
// Should: an older jar "never erases what is in that member" (31, 99): the limit is still 0. (--control restarts the nodes with ac941e04.)
const { check, defect, control, version, javaJar, kotlinJars, Cluster, THREE_NODES, write, must } = require('./lib');
const JAVA = `public class Box extends DurableObject {
  static class T { int uses; «int limit;» private T() {}
    static class Builder { «int limit = 100; Builder limit(int n) { limit = n; return this; }» T build() { var t = new T(); «t.limit = limit;» return t; } } }
  private final Cell<T> c = cell("c", T.class);
  public void put() { c.set(new T.Builder()«.limit(0)».build()); }
  public int touch() { var v = c.get(); v.uses++; c.set(v); return ‹-1›«v.limit»; } }`;
const KOTLIN = `class T(var uses: Int«, val limit: Int») «{ constructor(uses: Int) : this(uses, 100) }»
  class Box : DurableObject() { private val c = cell("c", T::class.java)
    fun put() { c.set(T(1«, 0»)) }
    fun touch(): Int { val v = c.get()!!; v.uses++; c.set(v); return ‹-1›«v.limit» } }`;
check(async () => {
  const old = process.env.OLD_TREE ?? '../old';
  const [first, second] = await Promise.all([1, 2].map(async n => process.argv.includes('--kotlin') ? kotlinJars(`v${n}`, version(KOTLIN, n)) : [await javaJar('Box', version(JAVA, n), old)]));
  const { a, b, c } = await Cluster.start(THREE_NODES, { tree: old, apps: second, flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  await must(write(a, 'box/x/put'));
  const tree = control ? old : '.';
  await Promise.all([a, b, c].map(it => it.kill('SIGTERM')));
  await Promise.all([a, b, c].map(async it => { it.start({ tree }); await it.ready(); }));
  await must(write(a, 'box/other/put'));
  const put = jars => require('util').promisify(require('child_process').execFile)(`${tree}/tenure`, ['deploy', ...jars, '--url', `http://127.0.0.1:${a.http}`], { env: { ...process.env, TENURE_NO_BUILD: '1' } });
  await put(first);
  const replaced = await write(a, 'box/x/touch');
  await put(second);
  const limit = await write(a, 'box/x/touch');
  if (limit.body !== 0) defect(`the older jar answered ${replaced.status}, and the stored limit of 0 is now ${limit.text}`);
  return `the older jar answered ${replaced.status}, and the limit is 0`;
});
