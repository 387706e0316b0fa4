import { collectEndedInstances } from "./guard.js";
import type { Instance } from "./orders.js";
import type { Owner } from "./turn.js";

export interface Kept {
  readonly instance: Instance;
  readonly owner: Owner;
  /** The host gives an object a new number whenever its plain fields may be out of date. */
  readonly number: string;
}

const MOST_FOR_A_TYPE = 4_096;

/** The instances that have had turns most recently, for the sake of their plain fields. */
export class KeptInstances {
  readonly #byType = new Map<string, Map<string, Kept>>();

  find(type: string, name: string, number: string): Kept | undefined {
    const kept = this.#byType.get(type)?.get(name);
    this.drop(type, name);
    if (kept?.number !== number || kept.owner.isSpoiled) {
      return undefined;
    }
    this.keep(type, kept);
    return kept;
  }

  keep(type: string, kept: Kept): void {
    const byName = this.#byType.get(type) ?? new Map<string, Kept>();
    this.#byType.set(type, byName.set(kept.owner.name, kept));
    if (byName.size > MOST_FOR_A_TYPE) {
      // Finding a Map's first key passes over all deleted ones, so many go at once.
      for (const name of [...byName.keys()].slice(0, MOST_FOR_A_TYPE / 8)) {
        byName.delete(name);
      }
    }
  }

  drop(type: string, name: string): void {
    this.#byType.get(type)?.delete(name);
  }
}

/** The instances of classes with `@keepsInstance`, by their numbers. Only the host ends them. */
export const lastingInstances = new Map<string, Kept>();

export function dropLastingInstances(numbers: string[]): void {
  for (const number of numbers) {
    const ended = lastingInstances.get(number);
    if (ended) {
      ended.owner.timers!.dropAll();
      // Its last turn still refers to this record.
      Reflect.deleteProperty(ended, "instance");
    }
    lastingInstances.delete(number);
  }
  collectEndedInstances();
}
