// Happens: a class is used like an enum, and its constants are written `register(new Plan(20))`. A deploy raises BASIC from 10 to 20 and PRO from 20 to 30. A stored PRO is then read as BASIC.
// With --removed the constants are plain `new Plan(…)`, and the new jar drops PRO and raises BASIC to 20. A stored PRO is read as BASIC too.
// Should: "There the name decides, as for an enum", and a removed constant is refused. (With --control there is no `register`, or with --removed BASIC rises to 21.)
const fs = require('fs');
const { check, defect, control, tmp, Cluster, THREE_NODES, jar, write, read, must, show, refused } = require('./lib');
const { deploy } = require('../sql/lib/deploy'), removed = process.argv.includes('--removed');

function release(basic, pro) {
  const made = price => control || removed ? `new Plan(${price})` : `register(new Plan(${price}))`, folder = fs.mkdtempSync(`${tmp}/source-`);
  fs.writeFileSync(`${folder}/Account.java`, `import io.tenure.api.*; import java.util.*;
    public class Account extends DurableObject {
      public static final class Plan {
        private static final List<Plan> ALL = new ArrayList<>();
        public static final Plan BASIC = ${made(basic)};
        ${pro ? `public static final Plan PRO = ${made(pro)};` : ''}
        final int price;
        private Plan(int price) { this.price = price; }
        private static Plan register(Plan plan) { ALL.add(plan); return plan; }
      }
      private final Cell<Plan> plan = cell("plan", Plan.class);
      public void upgrade() { ${pro ? 'plan.set(Plan.PRO);' : ''} }
      @ReadOnly public String plan() { Plan it = plan.get(); return ${pro ? 'it == Plan.PRO ? "PRO" :' : ''} it == Plan.BASIC ? "BASIC" : "a copy"; }
    }`);
  return jar(`${folder}/Account.java`);
}

check(async () => {
  const [older, newer] = await Promise.all([release(10, 20), removed ? release(control ? 21 : 20) : release(20, 30)]);
  const { a } = await Cluster.start(THREE_NODES, { apps: [older], flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  await must(write(a, 'account/ann/upgrade'));
  const before = await must(read(a, 'account/ann/plan'));
  await deploy(a, newer);
  const after = await read(a, 'account/ann/plan');
  if (after.status !== 200 && !refused(after)) throw new Error(`the read got ${show(after)}`);
  if (after.status === 200 && after.body !== before) defect(`the plan was stored as ${before}, and is read as ${after.body}, with no write`);
  return `the plan was ${before}, and is ${show(after)}`;
});
