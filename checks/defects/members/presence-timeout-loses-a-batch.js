// Happens: onPresence throws for one socket only, by an uncaught timeout of an ordinary call. The whole batch of joins is lost.
// Should: "only an id for which it throws alone is lost". (With --control the callee rejects that call instead of being slow.)
const { check, defect, control, sleep, together, Cluster, THREE_NODES, javaJar, write, read, must, connect } = require('./lib');
const source = `public class Lobby extends DurableObject {
  private final DurableMap<Boolean> here = map("here", Boolean.class);
  private final Cell<Integer> count = cell("count", 0), seen = cell("seen", 0);
  private static volatile String bad;
  @Override protected void onPresence(Presence change) {
    if (bad == null && change.joined().size() >= 5) bad = change.joined().iterator().next();
    for (String id : change.joined()) {
      if (id.equals(bad)) object(Lobby.class, "profiles").within(Duration.ofMillis(300)).call(Lobby::lookUp);
      here.put(id, true);
    }
    change.left().forEach(here::remove);
    count.set(change.count());
    try { Thread.sleep(100); } catch (InterruptedException e) {}
  }
  @ReadOnly public int lookUp() throws Exception { ${control ? 'throw new Rejected("no", "no");' : 'Thread.sleep(600); return 1;'} }
  public void touch() { seen.set(1); }
  @ReadOnly public List<Object> state() { return List.of(here.all().size(), count.get(), bad != null); }
}`;
check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await javaJar('Lobby', source)], flags: ['--warm-up=false'] });
  await sleep(8000);
  for (const name of ['x', 'profiles']) await must(write(a, `lobby/${name}/touch`));
  const sockets = await together(60, () => connect(a, 'lobby/x'));
  await sleep(8000);
  sockets.push(await connect(a, 'lobby/x'));
  await sleep(4000);
  const [known, count, threw] = await must(read(a, 'lobby/x/state')), open = sockets.filter(it => !it.ended).length;
  if (!threw) throw new Error('no batch was large enough');
  const text = `${open} sockets are open, count is ${count}, and the room has heard of ${known}`;
  return known < 60 ? defect(text) : text;
});
