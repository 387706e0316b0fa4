import { DurableObject, effect } from "tenure-objects";

export { After, Before } from "./changes.js";

interface Payment {
  cents: number;
  /** @ifAbsent "EUR" */
  currency: string;
}

effect("pay", ({ cents, currency }: Payment) => `${cents} ${currency}`);

/** Its subclasses stand for versions of one type, and Java's StoredScriptValuesTest gives them one state. */
abstract class Wallet<Amount> extends DurableObject {
  #cell = this.cell<Amount>("cell");
  #map = this.map<Amount>("map");
  #log = this.log<Amount>("log");

  protected abstract amount(): Amount;

  setCell() {
    this.#cell.set(this.amount());
  }

  setMap() {
    this.#map.set("key", this.amount());
  }

  setLog() {
    this.#log.append(this.amount());
  }

  getCell() {
    try {
      return this.#cell.get();
    } catch {
      return undefined;
    }
  }

  getMap() {
    return this.#map.all().get("key");
  }

  getLog() {
    return this.#log.get(0);
  }

  clearMap() {
    this.#map.clear();
  }
}

export class First extends Wallet<{ euros: number }> {
  protected amount() {
    return { euros: 5 };
  }
}

export class Grown extends Wallet<{ euros: number; note?: string }> {
  protected amount() {
    return { euros: 6 };
  }
}

export class Renamed extends Wallet<{ cents: number }> {
  protected amount() {
    return { cents: 700 };
  }
}

/** The next version of `First`. */
export class Migrated extends DurableObject {
  #cell = this.cell<{ cents: number }>("cell").migrate(1, toCents);
  #map = this.map<{ cents: number }>("map").migrate(1, toCents);
  #log = this.log<{ cents: number }>("log").migrate(1, toCents);

  setCell() {
    this.#cell.set({ cents: 1 });
  }

  setMap() {
    this.#map.set("key", { cents: 1 });
  }

  getCell() {
    return this.#cell.get();
  }

  getMap() {
    return this.#map.withPrefix("k").all().get("key");
  }

  getLog() {
    return this.#log.get(0);
  }
}

function toCents(old: { euros: number }) {
  return { cents: old.euros * 100 };
}
