import type { Alarm, Json, Undelivered } from "tenure-objects";
import { CallFailed, DurableObject, readOnly, Rejected } from "tenure-objects";

interface Payment {
  to: string;
  amount: bigint;
}

/** Calls, messages and alarms. */
export class Wallet extends DurableObject<string> {
  #balance = this.cell("balance", 100n);

  receive({ amount }: { amount: bigint }) {
    if (this.#balance.get() + amount > 150n) {
      throw new Rejected("full", "the wallet is full", { room: 150n - this.#balance.get() });
    }
    this.emit(`from ${this.callingObject()?.name}`);
    return this.#balance.update((balance) => balance + amount);
  }

  pay({ to, amount, isIndependent }: Payment & { isIndependent?: boolean }): string {
    const other = this.object(Wallet, to).within(10_000);
    const theirs = (isIndependent ? other.independently() : other).call("receive", { amount });
    if (this.#balance.update((balance) => balance - amount) < 80n) {
      throw new Rejected("too little would be left");
    }
    return `${typeof theirs} ${theirs}`;
  }

  /** Pays one to the other wallet under each name, and catches all that it can. */
  tip({ to, names }: { to: string; names: string[] }): void {
    for (const name of names) {
      try {
        this.object(Wallet, to).independently(name).within(3000).call("receive", { amount: 1n });
      } catch {
        this.emit("caught");
      }
    }
  }

  tipAfterTheClock({ to, name }: { to: string; name?: string }): void {
    const other = this.object(Wallet, to);
    this.emit(this.now().toISOString());
    try {
      (name ? other.independently(name) : other.independently()).call("receive", { amount: 1n });
    } catch {
      this.emit("caught");
    }
  }

  post({ to, amount }: Payment): void {
    this.#balance.update((balance) => balance - amount);
    this.object(Wallet, to).send("receive", { amount });
  }

  relay(call: { type: string; method: string; args: Record<string, Json> }): Json {
    try {
      return this.object(call.type, "relayed").call(call.method, call.args);
    } catch (error) {
      if (error instanceof Rejected || error instanceof CallFailed) {
        return `${error.name} ${error.code}`;
      }
      throw error;
    }
  }

  remind({ name, inMillis }: { name: string; inMillis: number }) {
    this.clearAlarm("cleared");
    this.setAlarm(name, this.now().getTime() + inMillis);
    return this.alarmTime(name)?.toISOString();
  }

  @readOnly
  balance() {
    return this.#balance.get();
  }

  protected override onAlarm({ name, time, attempt }: Alarm) {
    this.emit(`${name} ${time.toISOString()} ${attempt}`);
  }

  protected override onUndelivered(message: Undelivered) {
    this.#balance.update((balance) => balance + (message.arguments.amount as bigint));
    this.emit(`${message.type}/${message.name} ${message.method} ${message.failure.code}`);
  }
}
