import { DurableObject } from "tenure-objects";
import { gross } from "vat";

export class Invoice extends DurableObject {
  #total = this.cell("total", 0);

  issue({ cents, country }: { cents: number; country: string }) {
    return this.#total.update(() => gross(cents, country));
  }
}
