import { DurableObject, readOnly } from "tenure-objects";
export class Album extends DurableObject {
  #pages = this.map<string>("pages");
  add({ from }: { from: number }) { for (let i = 0; i < 10; i++) this.#pages.set("p" + (from + i), "x".repeat(100_000)); }
  @readOnly length() { return [...this.#pages.all().values()].reduce((sum, page) => sum + page.length, 0); }
}
