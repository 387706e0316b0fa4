// As Shop in Shops.java, whose cards it charges.
import { type Alarm, DurableObject, effect, type EffectResult, readOnly, Rejected, type Undelivered } from "tenure-objects";

export const job = effect("job", async (_input: { way: string }) => "");

export class Store extends DurableObject {
  #done = this.log<string>("done");

  #id() { return this.name.split(".")[0]!; }
  #card(role: string) { return this.object("card", `${this.#id()}.${role}`); }
  #clerk() { return this.object("store", `${this.#id()}.clerk`); }
  #pass() { this.#card("gate").within(1000).call("pass"); }

  @readOnly done(): string[] { return this.#done.last(100); }
  @readOnly time(): string { return this.now().toISOString(); }
  pay(): string { return this.payAt({ at: this.time() }); }
  payAt({ at }: { at: string }): string { return this.#card("card").independently("charge").call("charge", { at }) as string; }
  payAndPass({ at }: { at: string }): string { const line = this.payAt({ at }); this.#pass(); return line; }
  payOwnAndPass(): string { return this.payAndPass({ at: this.time() }); }

  begin({ kind, way }: { kind: string; way: string }): void {
    if (kind === "client") this.buy({ way });
    else if (kind === "alarm") this.setAlarm(way, this.now());
    else if (kind === "message") this.object("store", `${this.#id()}.post`).send("forward", { way });
    else if (kind === "effect") this.startEffect(job, { way });
    else this.#card("wall").send("refuse", { way });
  }
  forward({ way }: { way: string }): void { this.object("store", this.#id()).send("buy", { way }); }
  protected override onAlarm(alarm: Alarm) { this.buy({ way: alarm.name }); }
  protected override onEffect(result: EffectResult) { this.buy(result.of(job)!.input); }
  protected override onUndelivered(message: Undelivered) {
    if (this.name.includes(".")) this.#card("bounced").send("charge", { at: JSON.stringify(message.failure) });
    else this.buy({ way: message.arguments.way as string });
  }

  buy({ way }: { way: string }): void {
    const line = this.#line(way) as string;
    this.#pass();
    this.#done.append(line);
  }

  #line(way: string): unknown {
    const card = this.#card("card"), clerk = this.#clerk();
    switch (way) {
      case "root": return this.pay();
      case "callee": return clerk.call("pay");
      case "down": return clerk.call("payAt", { at: this.time() });
      case "read": return this.payAt({ at: clerk.call("time") as string });
      case "apartread": return this.payAt({ at: clerk.independently().call("time") as string });
      case "nested": return clerk.independently("pay").call("payAndPass", { at: this.time() });
      case "nestedown": return clerk.independently().call("payOwnAndPass");
      case "sql": return this.payAt(this.sql.query<{ at: string }>("SELECT strftime('%H:%M:%f', 'now') AS at")[0]!);
      case "id": return card.independently().call("charge", { at: this.randomId() });
      case "fixed": return card.independently("charge").within(4000).call("charge", { at: "fixed" });
      case "two": return `${this.pay()} ${card.independently("tip").call("charge", { at: `tip ${this.time()}` })}`;
      case "same": { const at = this.time(); return `${this.payAt({ at })} ${card.independently("again").call("charge", { at })}`; }
      case "late": this.#pass(); return this.pay();
      case "between": { const first = this.pay(); this.#pass(); return `${first} ${card.independently("tip").call("charge", { at: `tip ${this.time()}` })}`; }
    }
    try { return card.independently("first").call("chargeLater", { at: this.time() }); } catch (error) {
      if (error instanceof Rejected) return this.pay();
      throw error;
    }
  }
}
