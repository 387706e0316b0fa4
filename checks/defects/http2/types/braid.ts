import { DurableObject } from "tenure-objects";

/** As Chain.java. It has only small cells, so its calls are run in batches. */
export class Braid extends DurableObject {
  #length = this.cell("length", 0);
  #last = this.cell("last", "");

  link({ id }: { id: string; millis: number }) {
    const link = { object: this.name, id, previous: this.#last.get(), place: this.#length.get() + 1 };
    this.#length.set(link.place);
    this.#last.set(id);
    return link;
  }
}
