// Happens: unchanged code without a cast stores Perm.Read | Perm.Write as a Perm. Once rebuilt, it can neither read nor write that: "none of the declared constants". ac941e04 served it.
// Should: it is read (29, 52, 99). (--control stores one flag.)
const { check, defect, control, rebuilt, show } = require('./lib');
check(async () => {
  const answer = await rebuilt(`enum Perm { None = 0, Read = 1 << 0, Write = 1 << 1 }
    export class Box extends DurableObject {
      #members = this.map<{ perm: Perm }>("members");
      put() { this.#members.set("ann", { perm: Perm.Read${control ? '' : ' | Perm.Write'} }); }
      touch(): number { return this.#members.get("ann")?.perm ?? -1; }
    }`);
  if (answer.status !== 200) defect(answer.body.detail);
  return show(answer);
});
