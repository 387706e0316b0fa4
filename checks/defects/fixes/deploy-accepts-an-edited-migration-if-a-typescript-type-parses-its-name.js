// Happens: a TypeScript type takes its name apart in a field's initializer, which throws for the sample name "0". The deploy then sees no SQL migrations. It accepts an edited one, and every stored object answers 500.
// Should: "A deploy refuses code in which one differs" (docs/sql.md). (With --control the initializer does not throw for "0".)
const { check, defect, control, Cluster, THREE_NODES, SMALL, build, deploy, write, must, show } = require('./lib');

const version = columns => build(`import { DurableObject } from "tenure-objects";
  export class Ledger extends DurableObject {
    readonly #year = this.name.split(":")[1]${control ? '?' : '!'}.slice(0, 4);
    constructor() { super(); this.sql.migrate(1, "CREATE TABLE entries (${columns})"); }
    add() { return this.sql.execute("INSERT INTO entries (year) VALUES (?)", this.#year ?? ""); }
  }`);

check(async () => {
  const [first, second, { a }] = await Promise.all([version('year'), version('year, note'), Cluster.start(THREE_NODES, SMALL)]);
  if ((await deploy(a, first)).status) throw new Error('the first deploy failed');
  await must(write(a, 'ledger/ann:2026-01/add'));
  const { status } = await deploy(a, second), answer = await write(a, 'ledger/ann:2026-01/add');
  if (answer.status !== 200) defect(`the deploy exits with ${status}, and the object answers ${show(answer)}: ${answer.body?.detail}`);
  return `the deploy exits with ${status}, and the object works`;
});
