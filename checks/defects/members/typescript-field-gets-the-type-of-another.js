// Happens: a cell whose name is any string happens to match another cell's template, and is held to that one's type. Once rebuilt, unchanged code can neither read nor write it. ac941e04 served it.
// Should: a field "whose name is any string is not checked" (typescript.md; 29, 99). (--control uses a name that does not match.)
const { check, defect, control, rebuilt, show } = require('./lib');
check(async () => {
  const answer = await rebuilt(`export class Box extends DurableObject {
      #names = ["red", "blue"].map((team) => this.cell(\`team:\${team}\`, ""));
      #count = this.#counter("${control ? 'count' : 'team:count'}");
      #counter(name: string) { return this.cell(name, 0); }
      put() { this.#names[0]?.set("Reds"); this.#count.set(1); }
      touch() { return this.#count.get(); }
    }`);
  if (answer.status !== 200) defect(answer.body.detail);
  return show(answer);
});
