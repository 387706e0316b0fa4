// The second version lacks the lines that end in "// removed".
import { DurableObject, internal, readOnly } from "tenure-objects";

export class Shop extends DurableObject {
  sell() {
    this.object(Tally, "all").send("count", {
      note: "sold", // removed
      by: 1,
    });
  }
}

export class Tally extends DurableObject {
  #total = this.cell("total", 0);

  @internal
  count({ by }: {
    note: string; // removed
    by: number;
  }) {
    this.#total.update((n) => n + by);
  }

  @readOnly
  total() {
    return this.#total.get();
  }
}
