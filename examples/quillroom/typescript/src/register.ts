import { isDeepStrictEqual } from "node:util";
import { DurableObject, type Json, readOnly } from "tenure-objects";

/** One JSON value, null at first. */
export class Register extends DurableObject {
  #current = this.cell<Json>("value", null);

  set({ value }: { value: Json }) {
    this.#current.set(value);
  }

  /** Sets the value only if it is as expected, and says whether it was. */
  cas({ expect, value }: { expect: Json; value: Json }) {
    const isExpected = isDeepStrictEqual(this.#current.get(), expect);
    if (isExpected) {
      this.#current.set(value);
    }
    return isExpected;
  }

  @readOnly
  get() {
    return this.#current.get();
  }
}
