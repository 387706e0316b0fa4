// The lines that start with //2 belong to the second version.
import { DurableObject, internal, readOnly } from "tenure-objects";

interface Order {
  cents: number;
  //2 /** @ifAbsent "EUR" */
  //2 currency?: string;
}

export class Till extends DurableObject {
  #last = this.cell<Order | null>("last", null);
  #received = this.log<string>("received");

  sell({ times }: { times: number }) {
    const order: Order = {
      cents: 5,
      //2 currency: "USD",
    };
    this.#last.set(order);
    for (let i = 0; i < times; i++) this.object(Till, "office").send("book", { order });
  }

  @internal
  async book({ order }: { order: Order }) { // oxlint-disable-line no-unused-vars -- the second version reads it
    await new Promise((go) => setTimeout(go, 100)); // so that some messages wait
    //2 this.#received.append(order.currency ?? "nothing");
  }

  @readOnly
  show() {
    return { last: this.#last.get(), received: this.#received.last(1) };
  }
}
