// Happens: a migration that lacks its WHERE has run in one object, and is rolled back. With a mended migration that object refuses all SQL, and following its error erases the rows of an object that the bad deploy never reached.
// Should: the deploy's refusal, and past it the object's error, says to withdraw the migration. Then the first object serves, and the second keeps its row. (With --control nobody calls the first object during the bad deploy.) It needs the package registry.
const fs = require('fs');
const { check, defect, control, Cluster, THREE_NODES, write, read, must, project, tryBuild } = require('../typescript/lib');
const { deploy } = require('./lib/deploy'), { refusedDeploy } = require('../lib/shapes');

const source = second => `import { DurableObject, readOnly } from "tenure-objects";
export class Inbox extends DurableObject {
  constructor() {
    super();
    this.sql.migrate(1, "CREATE TABLE mail (text TEXT, spam INTEGER)")${second};
  }
  add() { this.sql.execute("INSERT INTO mail VALUES ('hello', 0)"); }
  @readOnly count() { return this.sql.query("SELECT text FROM mail").length; }
}`;
const mended = 'DELETE FROM mail WHERE spam = 1';

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  const build = async second => {
    const folder = project(fs.readdirSync(`${__dirname}/../typescript/types`).find(name => name.endsWith('.ts')));
    fs.writeFileSync(`${folder}/src/index.ts`, source(second));
    const { zip, refusal } = await tryBuild(folder);
    if (refusal) throw new Error(refusal);
    return zip;
  };
  await deploy(a, await build(''));
  for (const name of ['awake', 'dormant']) await must(write(a, `inbox/${name}/add`));
  await deploy(a, await build('.migrate(2, "DELETE FROM mail")'));
  if (!control) await must(read(a, 'inbox/awake/count'));
  await deploy(a, '--rollback');

  const changed = await build(`.migrate(2, "${mended}")`), advice = await refusedDeploy(a, changed);
  if (!advice.includes('withdrawMigration(2, script)')) defect(`the deploy of the mended code got "${advice}"`);
  await deploy(a, changed, '--forget', 'inbox:sql-2');
  const refusal = await read(a, 'inbox/awake/count');
  if (refusal.status !== 200) {
    if (!refusal.body.detail.includes('withdrawMigration(2, script)')) defect(`the mended code got "${refusal.body.detail}"`);
    await deploy(a, await build(`.withdrawMigration(2, "${mended}")`));
  }
  await must(read(a, 'inbox/awake/count'));
  const rows = await must(read(a, 'inbox/dormant/count'));
  if (rows !== 1) defect(`after the error's advice, the dormant object has ${rows} of its 1 rows`);
  return 'both objects serve, and the dormant one has its row';
});
