/* oxlint-disable no-unused-private-class-members -- The build has to find these declarations. */
import type { Cell, DurableObject, Json } from "tenure-objects";
import { Drawers } from "./drawers/index.js";

type Class<T> = abstract new (...args: any[]) => T;

const mixedIn = new WeakMap<DurableObject, Cell<number>>();

function Counted<Base extends Class<DurableObject>>(base: Base): Base {
  abstract class WithCount extends base {
    #count = mixedIn.set(this, this.cell("team:mixed", 0));
  }
  return WithCount;
}

/** Declares fields in each way that hides their names or their types. */
export class Cabinet extends Counted(Drawers) {
  declare "~stores": { "team:hidden": Cell<number> };

  #teams = ["red"].map((team) => this.cell(`team:${team}`, ""));
  #anyName = this.#counter("team:count");
  #generic = this.#cellOf("team:generic", 0);

  set({ field, value }: { field: string; value: Json }): Json {
    const cells: Record<string, unknown> = {
      team: this.#teams[0],
      anyName: this.#anyName,
      generic: this.#generic,
      mixedIn: mixedIn.get(this),
      shown: this.shown,
      hidden: this.hidden(),
    };
    return (cells[field] as Cell<Json>).update(() => value);
  }

  #counter(name: string) {
    return this.cell(name, 0);
  }

  #cellOf<T>(name: string, initial: T) {
    return this.cell(name, initial);
  }
}
