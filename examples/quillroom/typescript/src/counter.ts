import { DurableObject, readOnly, Rejected } from "tenure-objects";

/** A number to add to. It has 64 bits, which only a `bigint` can hold. */
export class Counter extends DurableObject {
  #total = this.cell("total", 0n);

  add({ by }: { by: bigint }) {
    const total = this.#total.get() + by;
    if (BigInt.asIntN(64, total) !== total) {
      throw new Rejected("the total would overflow 64 bits");
    }
    this.#total.set(total);
    return total;
  }

  @readOnly
  get() {
    return this.#total.get();
  }
}
