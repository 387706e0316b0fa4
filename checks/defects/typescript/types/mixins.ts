import { type Connection, DurableObject, effect, type EffectResult, readOnly, Rejected, type Undelivered } from "tenure-objects";

const charge = effect("charge", () => "paid");

/** An ordinary mixin. It has nothing to do with hooks. */
function Labelled<Base extends abstract new (...args: any[]) => DurableObject>(base: Base) {
  abstract class WithLabel extends base {
    #label = this.cell("label", "");

    setLabel({ label }: { label: string }) {
      this.#label.set(label);
    }
  }
  return WithLabel;
}

abstract class Account extends DurableObject {
  #balance = this.cell("balance", 100);
  #order = this.cell("order", "none");

  protected override onConnect({ parameters }: Connection) {
    if (parameters.invitation !== "secret") {
      throw new Rejected("not_invited", "ask for an invitation");
    }
  }

  pay() {
    this.#balance.update((n) => n - 10);
    this.object(ClosedShop, "x").send("receive", { amount: 10 });
  }

  protected override onUndelivered(payment: Undelivered) {
    this.#balance.update((n) => n + (payment.arguments.amount as number));
  }

  checkOut() {
    this.#order.set("paying");
    this.startEffect(charge, undefined);
  }

  protected override onEffect(result: EffectResult) {
    this.#order.set(String(result.value));
  }

  @readOnly
  state() {
    return { balance: this.#balance.get(), order: this.#order.get() };
  }
}

export class ClosedShop extends DurableObject {
  receive(_unused: { amount: number }): void {
    throw new Rejected("closed");
  }
}

export class Mixed extends Labelled(Account) {}

export class Plain extends Account {}
