// Happens: a new jar adds a property to two stored Kotlin classes whose parameters have defaults, and both get it from those defaults, against their stored members.
// In Person the *stored* members are set by a method that `init` calls. In Fee the added property is `by lazy`.
// Should: the right value, or "the stored value is refused if its members do not say what to give the primary constructor". (With --control the members are assigned directly, and nothing is lazy.)
const { check, defect, control, say, Cluster, THREE_NODES, write, read, must, show, kotlinJars, restartPastRefusal } = require('./lib');

const source = isNew => `
  class Person(a: String = "", b: String = "") {
    var first = ${control ? 'a' : '""'}
    var last = ${control ? 'b' : '""'}
    ${control ? '' : 'init { rename(a, b) }'}
    ${isNew ? 'val birthName = "$a $b"' : ''}
    fun rename(x: String, y: String) { first = x; last = y }
  }
  class Fee(euros: Int = 1) {
    val amount = euros
    ${!isNew ? '' : control ? 'val cents = euros * 100' : 'val cents by lazy { euros * 100 }'}
  }
  class Office : DurableObject() {
    private val people = map("people", Person::class.java)
    private val fees = map("fees", Fee::class.java)
    fun fill() { people.put("p", Person("Ann", "Lee")); fees.put("f", Fee(5)) }
    ${isNew ? '@ReadOnly fun birthName() = people.get("p")!!.birthName\n @ReadOnly fun cents() = fees.get("f")!!.cents' : ''}
  }`;

check(async () => {
  const [first, second] = await Promise.all([kotlinJars('first', source(false)), kotlinJars('second', source(true))]);
  const cluster = await Cluster.start(THREE_NODES, { apps: first, flags: ['--warm-up=false'] }), wrong = [];
  await must(write(cluster.a, 'office/o/fill'));
  await restartPastRefusal(cluster, second, control ? [] : ['office.people']);
  for (const [method, wanted] of [['birthName', 'Ann Lee'], ['cents', 500]]) {
    const answer = await read(cluster.a, `office/o/${method}`);
    say(`${method}: ${show(answer)}`);
    if (![200, 500].includes(answer.status)) throw new Error('no final answer');
    if (answer.status === 200 && answer.body !== wanted) wrong.push(`${method} is ${answer.text}, and not ${wanted}`);
  }
  return wrong.length ? defect(wrong.join('; ')) : 'both are right, or refused';
});
