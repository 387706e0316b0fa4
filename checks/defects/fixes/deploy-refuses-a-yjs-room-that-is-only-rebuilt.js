// Happens: a TypeScript project with a YjsRoom is built again with this release's package, unchanged, as the changelog demands. The deploy is refused: "The class YjsRoom ... its compiled package has changed ... Declare those in "~stores"". So the rooms keep the old worker and its bugs.
// Should: the deploy is accepted. (With --control both builds use this release's package.) OLD_TOOLS must name the folder typescript/ of a618a64b.
const { check, defect, control, say, Cluster, THREE_NODES, SMALL, build, deploy, write, must } = require('./lib');

const ROOM = `import { YjsRoom } from "tenure-objects";
  export class Note extends YjsRoom { #count = this.cell("count", 0); add() { return this.#count.update((n) => n + 1); } }`;

check(async () => {
  if (!process.env.OLD_TOOLS) throw new Error('OLD_TOOLS is not set');
  const [first, second, { a }] = await Promise.all([build(ROOM, control ? 'typescript' : process.env.OLD_TOOLS), build(ROOM, 'typescript'), Cluster.start(THREE_NODES, SMALL)]);
  if ((await deploy(a, first)).status) throw new Error('the first deploy failed');
  await must(write(a, 'note/n/add'));
  const { status, output } = await deploy(a, second);
  if (!status) return 'the deploy is accepted';
  say(`with --forget it exits with ${(await deploy(a, second, '--forget', 'note:YjsRoom')).status}, and a rollback from there with ${(await deploy(a, '--rollback')).status}`);
  defect(output.slice(output.indexOf('tenure deploy:')));
});
