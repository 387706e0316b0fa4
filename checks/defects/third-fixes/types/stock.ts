import { DurableObject, readOnly } from "tenure-objects";

export class Stock extends DurableObject {
  #shelf = this.cell<{ label: string; counts: Map<string | number, number> }>("shelf", { label: "", counts: new Map() });

  fill({ label }: { label: string }) {
    this.#shelf.set({ label, counts: new Map([[7, 12]]) });
  }

  @readOnly
  count() {
    return this.#shelf.get().counts.get(7) ?? 0;
  }
}
