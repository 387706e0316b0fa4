// `deploy --forget FIELD` by itself, as a refusal suggests it, also drops the shape with which the running code goes on writing. A later deploy is then not checked, and misreads values that were written after the command.
// It should drop only earlier shapes, as its help says. With --control the command is left out.
const { check, defect, control, Cluster, THREE_NODES, QUICK, operate, mustOperate, bundle, write, read, must, show } = require('./lib/commands');

const source = roles => `import { DurableObject, readOnly } from "tenure-objects";
enum Role { ${roles} }
export class Staff extends DurableObject {
  #roles = this.map<Role>("roles");
  invite({ name }: { name: string }) { this.#roles.set(name, Role.Guest); }
  @readOnly roleOf({ name }: { name: string }) { return Role[this.#roles.get(name)!]; }
}`;

check(async () => {
  const first = await bundle(source('Owner, Guest')), second = await bundle(source('Owner, Admin, Guest'));
  const cluster = await Cluster.start(THREE_NODES, { flags: QUICK }), { a } = cluster;
  await mustOperate(a, ['deploy', first]);
  // The operator's word is true, since nothing is stored yet.
  if (!control) await operate(a, ['deploy', '--forget', 'staff.roles']);
  await Promise.all(cluster.nodes.map(node => node.kill('SIGTERM')));
  await Promise.all(cluster.nodes.map(node => node.start().ready()));
  await must(write(a, 'staff/main/invite', { name: 'eve' }));
  const deployed = await operate(a, ['deploy', second]);
  if (deployed.status !== 0 && !deployed.output.includes('would not be certain')) throw new Error(deployed.lastLine);
  const answer = await read(a, 'staff/main/roleOf?name=eve');
  if (answer.status === 200 && answer.body !== 'Guest') defect(`the later deploy gave ${deployed.status}, and the guest is now ${answer.text}`);
  return `the later deploy gave ${deployed.status}, and the guest reads as ${show(answer)}`;
});
