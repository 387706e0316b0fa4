import { DurableObject } from "tenure-objects";

export class Samples extends DurableObject {
  #last = this.cell("last", 0);

  record({ nanos }: { nanos: number }) {
    this.#last.set(nanos);
    return this.#last.get();
  }
}
