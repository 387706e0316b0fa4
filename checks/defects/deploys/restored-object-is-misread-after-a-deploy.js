// While a type's only object is deleted, a deploy changes the type without a migration and drops its recorded shape. `restore --object` then brings the object back, and it reads a wrong value.
// The deploy or the restore should be refused, or the value should read as it was written. With --control the object is not deleted.
const { check, defect, control, tmp, Cluster, THREE_NODES, QUICK, operate, mustOperate, bundle, write, read, must, show } = require('./lib/commands');

const source = roles => `import { DurableObject, readOnly } from "tenure-objects";
enum Role { ${roles} }
export class Staff extends DurableObject {
  #roles = this.map<Role>("roles");
  invite({ name }: { name: string }) { this.#roles.set(name, Role.Guest); }
  reset() { this.deleteObject(); }
  @readOnly roleOf({ name }: { name: string }) { return Role[this.#roles.get(name)!]; }
}`;

check(async () => {
  const first = await bundle(source('Owner, Guest')), second = await bundle(source('Owner, Admin, Guest'));
  const { a } = await Cluster.start(THREE_NODES, { flags: QUICK });
  await mustOperate(a, ['deploy', first]);
  await must(write(a, 'staff/main/invite', { name: 'eve' }));
  await mustOperate(a, ['backup', `${tmp}/monday`]);
  if (!control) await must(write(a, 'staff/main/reset'));
  const deployed = await operate(a, ['deploy', second]);
  if (deployed.status !== 0 && !deployed.output.includes('would not be certain')) throw new Error(deployed.lastLine);
  const restored = await operate(a, ['restore', `${tmp}/monday`, '--object', 'staff/main']);
  const answer = await read(a, 'staff/main/roleOf?name=eve');
  if (answer.status === 200 && answer.body !== 'Guest') defect(`the deploy gave ${deployed.status} and the restore ${restored.status}, and the guest is now ${answer.text}`);
  return `the deploy gave ${deployed.status} and the restore ${restored.status}, and the guest reads as ${show(answer)}`;
});
