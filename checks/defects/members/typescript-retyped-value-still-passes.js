// Happens: a value changes from text to a number, and the code still adds 1 to "1" and saves "11": if the field's constant name also matches another's template, or (--readonly) in a Readonly<Map>.
// Should: it is refused (typescript.md; 30, 51). (--control has no such template, or a plain Map.)
const { check, defect, control, forced } = require('./lib-typescript');
const map = 'Map<string, ‹string›«number»>';
check(async () => {
  const answer = await forced(process.argv.includes('--readonly') ? `export class Box extends DurableObject {
      #c = this.cell<${control ? map : `Readonly<${map}>`}>("c", new Map());
      put() { this.#c.set(new Map([["k", ‹"1"›«1»]])); }
      touch() { this.#c.set(new Map([["k", this.#c.get().get("k")! + 1]])); return this.#c.get().get("k"); }
    }` : `export class Box extends DurableObject {
      #names = ["red", "blue"].map((team) => this.cell(\`${control ? 'name' : 'team'}:\${team}\`, ""));
      #count = this.cell("team:count", ‹"0"›«0»);
      put() { this.#count.set(‹"1"›«1»); }
      touch() { return this.#count.update((n) => n + 1); }
    }`);
  if (answer.status === 200) defect(`1 + 1 is saved as ${answer.text}`);
  return answer.body.detail;
});
