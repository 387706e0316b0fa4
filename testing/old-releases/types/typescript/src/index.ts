import { setTimeout } from "node:timers/promises";
import { DurableObject, effect, type Integer, readOnly } from "tenure-objects";

type Fruit = { name: string; picked: Date; seeds: bigint; tags: Set<string>; photo: Uint8Array; note?: string };

const ripen = effect("ripen", async (input: { name: string }, { config, signal }) => {
  while (config("era", "new") === "old") {
    await setTimeout(1000, undefined, { signal });
  }
  return input.name;
});

/** The state of an object in TypeScript, and work that it cannot finish under the old release. */
export class Basket extends DurableObject<{ put: string }> {
  #weights = this.cell("weights", new Map<string, number>());
  #fruits = this.map<Fruit>("fruits");
  #finished = this.log<string>("finished");

  constructor() {
    super();
    this.sql.migrate(1, "CREATE TABLE names (name TEXT) STRICT");
  }

  put({ name, seeds }: { name: string; seeds: Integer }) {
    const photo = new Uint8Array([0, 255, seeds]);
    this.#fruits.set(name, { name, picked: new Date(seeds), seeds: 2n ** 70n, tags: new Set(["z", "a"]), photo });
    this.#weights.update((weights) => weights.set(name, seeds / 4));
    this.sql.execute("INSERT INTO names VALUES (?)", name);
    return `event ${this.emit({ put: name })} by ${this.#era}`;
  }

  begin() {
    this.startEffect(ripen, { name: "effect" });
    this.setAlarm("alarm", this.now());
    this.object(Basket, `${this.name}-peer`).send("receive", { what: "message" });
  }

  receive({ what }: { what: string }) {
    this.#finish(what);
  }

  protected override onEffect() {
    this.#finish("effect");
  }

  protected override onAlarm() {
    const bank = this.object<{ add(input: { id: string }): string }>("tally", `${this.name}-bank`);
    this.#finish(`alarm with ${bank.independently().call("add", { id: "payment" })},`);
  }

  @readOnly
  describe() {
    const fruits = [...this.#fruits.all()].map(([, fruit]) => {
      return [fruit.name, fruit.picked.toISOString(), `${fruit.seeds}`, ...fruit.tags, ...fruit.photo];
    });
    const names = this.sql.query<{ name: string }>("SELECT name FROM names ORDER BY name");
    return JSON.stringify([fruits, [...this.#weights.get()], names]);
  }

  @readOnly
  entries() {
    return this.#finished.last(100).toSorted();
  }

  get #era() {
    return this.config("era", "new");
  }

  #finish(what: string) {
    if (this.#era === "old") {
      // Only a call's own timeout leaves the work as it is. This one always has it.
      const gate = this.object<{ addOrWait(input: { id: string }): null }>("relay", `${this.name}-gate`);
      gate.call("addOrWait", { id: what });
    }
    this.#finished.append(`${what} by new`);
  }
}
