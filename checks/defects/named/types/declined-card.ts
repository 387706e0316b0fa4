import { DurableObject, readOnly, Rejected } from "tenure-objects";

export class Bank extends DurableObject {
  #balance = this.cell("balance", 0);
  #asked = this.cell("asked", 0);
  deposit() { this.#balance.update((n) => n + 1); }
  tryDebit() {
    this.#asked.update((n) => n + 1);
    if (this.#balance.get() === 0) return false;
    this.#balance.update((n) => n - 1);
    return true;
  }
  @readOnly
  asked() { return this.#asked.get(); }
}

export class Card extends DurableObject {
  charge({ id }: { id: string }) {
    if (!this.object(Bank, id).independently().call("tryDebit")) throw new Rejected("declined");
  }
}

export class Subscription extends DurableObject {
  #order = this.cell("order", { id: "", isNamed: false });
  #isPaid = this.cell("paid", false);
  start(order: { id: string; isNamed: boolean }) { this.#order.set(order); this.setAlarm("bill", this.now().getTime()); }
  protected override onAlarm() {
    const { id, isNamed } = this.#order.get(), card = this.object(Card, id);
    (isNamed ? card.independently("charge") : card.independently()).call("charge", { id });
    this.#isPaid.set(true);
  }
  @readOnly
  isPaid() { return this.#isPaid.get(); }
}
