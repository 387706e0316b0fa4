// Happens: a union's tag is renamed from `kind` to `type`, and a stored credit of 500 is read without a tag and counts as -500. A renamed member of a recursive type and a removed variant pass too. d0b190cc refused all three.
// Should: "Rename any other member … or remove a constant or a variant that they use: are refused" (typescript.md; 30, 51). (--recursive and --variant show the other two. --control renames the member of a type that is no union.)
const { check, defect, control, forced, refused, show } = require('./lib-typescript');
const [type, value, answer] =
  control ? ['{ ‹kind›«type»: "credit" | "debit"; cents: number }', '{ ‹kind›«type»: "credit", cents: 500 }', 'v.‹kind›«type» === "credit" ? v.cents : -v.cents']
  : process.argv.includes('--recursive') ? ['{ text: string; ‹answers›«replies»: T[] }', '{ text: "a", ‹answers›«replies»: [{ text: "b", ‹answers›«replies»: [] }] }', 'String(v.‹answers›«replies»)']
  : process.argv.includes('--variant') ? ['{ cents: number } | { percent: number }‹ | { voucher: string }›', '‹{ voucher: "FREE" }›«{ cents: 1 }»', 'String("cents" in v ? v.cents : ‹0›«v.percent * 10»)']
  : ['{ ‹kind›«type»: "credit"; cents: number } | { ‹kind›«type»: "debit"; cents: number }', '{ ‹kind›«type»: "credit", cents: 500 }', 'v.‹kind›«type» === "credit" ? v.cents : -v.cents'];
check(async () => {
  const read = await forced(`type T = ${type};
    export class Box extends DurableObject {
      #entries = this.map<T>("entries");
      put() { this.#entries.set("k", ${value}); }
      touch() { const v = this.#entries.get("k")!; return ${answer}; }
    }`);
  if (read.status === 200) defect(`the stored value is read, and gives ${read.text}`);
  if (!refused(read)) throw new Error(show(read));
  return show(read);
});
