// Happens: a new jar gives a stored Kotlin class `admin: Boolean = false` and `var isAdmin = admin`. The parameter is given the only stored Boolean, `active = true`, so every active user is read as an admin, and the next write saves that.
// Should: an added member "is what the constructor gave it", here false, or the value is refused. (With --control the parameter has its property's name.)
const { check, defect, control, say, Cluster, THREE_NODES, write, must, show, kotlinJars, restartPastRefusal } = require('./lib');

const name = control ? 'isAdmin' : 'admin';
const source = isNew => `
  class User(val name: String${isNew ? `, ${name}: Boolean = false` : ''}) {
    var active = true
    var logins = 0L
    ${isNew ? `var isAdmin = ${name}\n private set` : ''}
  }
  class Team : DurableObject() {
    private val users = map("users", User::class.java)
    fun join() { users.put("ann", User("ann")) }
    fun logIn(): String { val user = users.get("ann")!!; user.logins++; users.put("ann", user); return ${isNew ? 'if (user.isAdmin) "admin" else' : ''} "member" }
  }`;

check(async () => {
  const [first, second] = await Promise.all([kotlinJars('first', source(false)), kotlinJars('second', source(true))]);
  const cluster = await Cluster.start(THREE_NODES, { apps: first, flags: ['--warm-up=false'] }), { a } = cluster;
  await must(write(a, 'team/old/join'));
  await restartPastRefusal(cluster, second, control ? [] : ['team.users']);
  await must(write(a, 'team/new/join'));
  const [stored, fresh] = [await write(a, 'team/old/logIn'), await write(a, 'team/new/logIn')];
  say(`a user from before is ${show(stored)}, and a new one ${show(fresh)}`);
  if (stored.body === 'admin') defect('a stored user has become an admin, though the added parameter defaults to false');
  if (![200, 500].includes(stored.status)) throw new Error('no final answer');
  return 'the stored user has the default, or is refused';
});
