import { type Alarm, DurableObject, readOnly, Rejected } from "tenure-objects";

export class Card extends DurableObject {
  #charges = this.cell("charges", 0);
  charge() { this.#charges.update((n) => n + 1); }
  @readOnly
  charges() { return this.#charges.get(); }
}

export class Stock extends DurableObject {
  #items = this.cell("items", 0);
  refill() { this.#items.update((n) => n + 1); }
  take() {
    if (this.#items.update((n) => n - 1) < 0) throw new Rejected("sold out");
  }
}

/** A busy object, which is therefore called independently. */
export class Checkout extends DurableObject {
  buy({ customer }: { customer: string }) {
    this.object(Card, customer).independently("charge").call("charge");
    this.object(Stock, "boxes").call("take");
  }
}

export class Subscription extends DurableObject {
  #plan = this.cell("plan", { customer: "", isIndependent: false });
  #attempts = this.cell("attempts", 0);

  start(plan: { customer: string; isIndependent: boolean }) {
    this.#plan.set(plan);
    this.setAlarm("renew", this.now().getTime());
  }

  protected override onAlarm(alarm: Alarm) {
    const { customer, isIndependent } = this.#plan.get(), checkout = this.object(Checkout, "main");
    (isIndependent ? checkout.independently() : checkout).call("buy", { customer });
    this.#attempts.set(alarm.attempt);
  }

  /** 0 until the alarm has taken effect. */
  @readOnly
  attempts() { return this.#attempts.get(); }
}
