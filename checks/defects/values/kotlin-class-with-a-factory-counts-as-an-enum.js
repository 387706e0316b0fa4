// Happens: a Kotlin class has a private constructor, a factory in its companion and a constant STANDARD. A loan is stored at STANDARD, 300. A new jar makes STANDARD 700, and the stored loan is read at 700 with no write.
// Should: "If a stored member differs from the constant's, the stored value comes back as a copy", since the class has other instances than its constants. (With --control the class also makes an instance in a method of its own.)
const { check, defect, control, say, Cluster, THREE_NODES, write, read, must, show, kotlinJars, restartWith } = require('./lib');

const source = points => `
  class Rate private constructor(val points: Int) {
    ${control ? 'fun plus(more: Int) = Rate(points + more)' : ''}
    companion object {
      val STANDARD = Rate(${points})
      fun of(points: Int): Rate { require(points >= 0); return Rate(points) }
    }
  }
  class Bank : DurableObject() {
    private val loans = map("loans", Rate::class.java)
    fun lend() { loans.put("ann", Rate.STANDARD); loans.put("bob", Rate.of(450)) }
    @ReadOnly fun rates(): String = loans.all().entries.joinToString { "\${it.key} \${it.value.points}" }
  }`;

check(async () => {
  const [first, second] = await Promise.all([kotlinJars('first', source(300)), kotlinJars('second', source(700))]);
  const cluster = await Cluster.start(THREE_NODES, { apps: first, flags: ['--warm-up=false'] }), { a } = cluster;
  await must(write(a, 'bank/b/lend'));
  const before = await must(read(a, 'bank/b/rates'));
  await restartWith(cluster, second);
  const after = await read(a, 'bank/b/rates');
  say(`stored: ${before}; read: ${show(after)}`);
  if (after.status === 200 && after.body !== before) defect(`the loans were stored as ${before}, and are read as ${after.body}, with no write`);
  if (![200, 500].includes(after.status)) throw new Error('no final answer');
  return 'the loans are as they were stored, or refused';
});
