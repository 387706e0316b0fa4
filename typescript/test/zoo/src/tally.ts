import { DurableObject, Rejected } from "tenure-objects";
import { HARMS } from "./rogue.js";

/** Only in a batch does one call's code follow another's before any promise is settled. */
let hasJustRun = false;

/** It has no plain fields, so its waiting calls are run in batches. */
export class Tally extends DurableObject<number> {
  #count = this.cell("count", 0);
  #steps = this.log<string>("steps", 5);

  step({ kind }: { kind: "plain" | "asks" | "rejects" | "forgetsAwait" | "loops" }) {
    const isBatched = hasJustRun;
    hasJustRun = true;
    queueMicrotask(() => (hasJustRun = false));
    const count = this.#count.update((n) => n + 1);
    const counts = [count, this.emit(count), this.#steps.append(kind) + 1];
    if (kind === "asks") {
      try {
        this.now();
      } catch {
        counts.push(0);
      }
    } else if (kind === "rejects") {
      throw new Rejected("as it was told to");
    } else if (kind === "forgetsAwait") {
      void Promise.resolve().then(() => this.#count.set(0));
    } else if (kind === "loops") {
      HARMS.loop!();
    }
    return { counts, isBatched };
  }
}
